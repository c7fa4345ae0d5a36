//! Child processes of a benchmark, which exchange one JSON value per line with their parent.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A process that is killed when this is dropped.
pub struct WorkerProcess(Child);

impl WorkerProcess {
    /// Returns the process and its standard output.
    pub fn spawn(command: &mut Command) -> Result<(Self, BufReader<ChildStdout>)> {
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.with_context(|| format!("cannot start {}", command.get_program().display()))?;
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        Ok((Self(child), output))
    }

    pub fn get_input(&mut self) -> &mut ChildStdin {
        self.0.stdin.as_mut().expect("stdin is piped")
    }

    /// Closes the standard input first.
    pub fn wait_for_exit(mut self) -> Result<ExitStatus> {
        Ok(self.0.wait()?)
    }
}

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns `None` at the end of `input`.
pub fn read_json_line<T: DeserializeOwned>(mut input: impl BufRead) -> Result<Option<T>> {
    let mut line = String::new();
    Ok(if input.read_line(&mut line)? == 0 { None } else { Some(serde_json::from_str(&line)?) })
}

pub fn write_json_line(mut output: impl Write, message: &impl Serialize) -> Result<()> {
    Ok(writeln!(output, "{}", serde_json::to_string(message)?)?)
}
