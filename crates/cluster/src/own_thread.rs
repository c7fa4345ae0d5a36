//! Keeps work whose duration depends on requests off the runtime that sends heartbeats.

use anyhow::{Context, Result};
use tokio::sync::oneshot;

use crate::panic_guard::exit_on_panic;

/// Runs `task` on a new thread with its own runtime. Dropping the returned future cancels it.
///
/// One busy worker can delay every timer and socket of its runtime, even while the other workers are idle.
pub async fn run_on_own_thread<T: Send + 'static>(
    name: &str,
    task: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let (mut sender, receiver) = oneshot::channel();
    let run_task = move || match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => {
            runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    result = exit_on_panic(task) => drop(sender.send(result)),
                }
            });
            // A blocking task may hang on a failed disk.
            runtime.shutdown_background();
        }
        Err(error) => drop(sender.send(Err(error.into()))),
    };
    let thread = std::thread::Builder::new().name(name.to_owned()).spawn(run_task);
    thread.with_context(|| format!("cannot spawn the thread {name}"))?;
    receiver.await?
}
