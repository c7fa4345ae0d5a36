//! Compiles a new grammar in a child process, whose limits on stack, memory and CPU time hold for every schema.
//!
//! Several phases of llguidance and of the regular expression libraries have no limit of their own, and a thread cannot
//! be stopped. A grammar that the child has compiled is also safe to compile in a node.

use std::io::{self, Read, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use caldera_sampling::MASK_STACK_SIZE;
use caldera_text::ArgumentTable;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use crate::GrammarError;
use crate::lark::{GrammarInput, build_grammar};
use crate::parser::validate_grammar;
use crate::schema::{SchemaResult, TOO_COMPLEX};
use crate::validation::ReplySchemas;
use crate::vocabulary::MaskFactory;

/// The threads that compile a saved grammar again have twice this stack.
const STACK_SIZE: usize = MASK_STACK_SIZE / 2;
/// Includes the stack.
const MAX_MEMORY_BYTE_COUNT: u64 = 384 << 20;
const MAX_CPU_TIME_S: u64 = 4;

/// The argument with which the running executable calls `serve_compilation`.
static CHILD_ARGUMENT: OnceLock<&str> = OnceLock::new();

/// At most `MAX_MEMORY_BYTE_COUNT`, and it includes the stack too.
static NODE_MEMORY_BYTE_COUNT: AtomicU64 = AtomicU64::new(MAX_MEMORY_BYTE_COUNT);

#[derive(Serialize, Deserialize)]
pub struct CompiledGrammar {
    pub source: String,
    pub argument_table: ArgumentTable,
    pub schemas: ReplySchemas,
    /// An estimate for one parser and its validators, without the caches of later masks.
    pub memory_byte_count: usize,
}

/// Makes each later compilation run the current executable with `argument`, for which it must call `serve_compilation`.
/// Without this call, as in tests of libraries, a compilation runs on a thread and has no limits on memory and time.
pub fn isolate_compilations(argument: &'static str) {
    CHILD_ARGUMENT.get_or_init(|| argument);
}

/// Makes each later compilation that needs a heap of over `byte_count` fail with `GrammarError::MemoryLimit`.
pub fn limit_compiler_memory(byte_count: usize) {
    NODE_MEMORY_BYTE_COUNT.store(MAX_MEMORY_BYTE_COUNT.min((STACK_SIZE + byte_count) as u64), Ordering::Relaxed);
}

/// Limits the current process, reads one input from standard input, and writes the result to standard output.
pub fn serve_compilation() -> io::Result<()> {
    let mut limit_bytes = [0; size_of::<u64>()];
    io::stdin().read_exact(&mut limit_bytes)?;
    // macOS does not apply this limit to mapped memory.
    let memory_limit = cfg!(target_os = "linux").then_some((Resource::Data, u64::from_le_bytes(limit_bytes)));
    for (resource, value) in memory_limit.into_iter().chain([(Resource::Cpu, MAX_CPU_TIME_S)]) {
        let maximum = getrlimit(resource).maximum;
        setrlimit(resource, Rlimit { current: Some(value.min(maximum.unwrap_or(value))), maximum })?;
    }
    let mut deserializer = serde_json::Deserializer::from_reader(io::stdin().lock());
    // The request's parser has limited the nesting, and the input may wrap a schema in more levels than the request did.
    deserializer.disable_recursion_limit();
    let result = compile_on_thread(&GrammarInput::deserialize(&mut deserializer)?)?;
    io::stdout().write_all(&serde_json::to_vec(&result)?)?;
    io::stdout().flush()
}

/// The outer error is the node's fault, and the inner one the schema's.
pub fn compile_grammar(input: &GrammarInput) -> Result<SchemaResult<CompiledGrammar>, GrammarError> {
    let memory_byte_count = NODE_MEMORY_BYTE_COUNT.load(Ordering::Relaxed);
    match CHILD_ARGUMENT.get() {
        Some(argument) => compile_in_child(input, argument, memory_byte_count),
        None => compile_on_thread(input),
    }
    .map_err(|error| match error.kind() {
        io::ErrorKind::FileTooLarge => {
            GrammarError::MemoryLimit { mib_count: (memory_byte_count - STACK_SIZE as u64) >> 20 }
        }
        _ => GrammarError::CompilerUnavailable(error.to_string()),
    })
}

/// An error of the kind `FileTooLarge` says that the child has exceeded a `memory_byte_count` below the maximum.
fn compile_in_child(
    input: &GrammarInput,
    argument: &str,
    memory_byte_count: u64,
) -> io::Result<SchemaResult<CompiledGrammar>> {
    // This link still names the running executable after an upgrade has replaced its file.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    // The child's messages may quote the schema.
    command.arg0("caldera").arg(argument).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let (input, mut child) =
        ([&memory_byte_count.to_le_bytes()[..], &serde_json::to_vec(input)?].concat(), command.spawn()?);
    // If the child exits before it has read everything, its status says why.
    let _ = child.stdin.take().expect("standard input is a pipe").write_all(&input);
    let mut output = Vec::new();
    let _ = child.stdout.take().expect("standard output is a pipe").read_to_end(&mut output);
    // A process that has inherited an ignored SIGCHLD gets no status, so a complete result does not need one.
    let status = child.wait();
    if let Ok(result) = serde_json::from_slice(&output) {
        return Ok(result);
    }
    // Rust aborts after a failed allocation or a stack overflow.
    let (status, limit_signals) = (status?, [Signal::XCPU, Signal::ABORT, Signal::SEGV].map(Signal::as_raw));
    match status.signal() {
        // `TOO_COMPLEX` can select another grammar, so the output would depend on the node's `memory_limit`.
        Some(signal) if signal == Signal::ABORT.as_raw() && memory_byte_count < MAX_MEMORY_BYTE_COUNT => {
            Err(io::ErrorKind::FileTooLarge.into())
        }
        Some(signal) if limit_signals.contains(&signal) => Ok(Err(TOO_COMPLEX.into())),
        _ => Err(io::Error::other(status.to_string())),
    }
}

fn compile_on_thread(input: &GrammarInput) -> io::Result<SchemaResult<CompiledGrammar>> {
    let compile = || {
        let (source, token_count, argument_table) = build_grammar(input)?;
        // The cost of a compilation does not depend on the vocabulary, so single bytes and one stop token suffice.
        let factory = MaskFactory::from_bytes(token_count)?;
        let lexer_byte_count = validate_grammar(&factory, &source).map_err(|_| TOO_COMPLEX)?;
        let schemas = ReplySchemas::compile(input)?;
        // The compiled grammar has its own copy of the lexer's expressions, and tables for its rules.
        let memory_byte_count = 2 * lexer_byte_count + 64 * source.len() + 32 * schemas.count_schema_bytes();
        Ok(CompiledGrammar { source, argument_table, schemas, memory_byte_count })
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_SIZE).spawn_scoped(scope, compile)?;
        Ok(thread.join().unwrap_or_else(|_| Err(TOO_COMPLEX.into())))
    })
}
