//! Turns a panic into the end of the process. Peers detect that at once and the supervisor restarts it, whereas a node
//! with one dead thread could keep its place in the group and never serve.

const PANIC_EXIT_CODE: i32 = 101;

pub struct PanicGuard;

impl Drop for PanicGuard {
    fn drop(&mut self) {
        if std::thread::panicking() {
            std::process::exit(PANIC_EXIT_CODE);
        }
    }
}

pub async fn exit_on_panic<T>(task: impl Future<Output = T>) -> T {
    let mut task = std::pin::pin!(task);
    std::future::poll_fn(|context| {
        let _guard = PanicGuard;
        task.as_mut().poll(context)
    })
    .await
}
