//! Turns a panic into the end of the process. Peers detect that at once and the supervisor restarts it, whereas a node
//! with one dead thread could keep its place in the group and never serve.

const PANIC_EXIT_CODE: i32 = 101;

/// Ends the process if a panic starts while it is alive.
pub struct PanicGuard {
    /// A guard in a destructor must ignore the panic that is already unwinding.
    was_panicking: bool,
}

impl PanicGuard {
    #[expect(clippy::new_without_default)]
    pub fn new() -> Self {
        Self { was_panicking: std::thread::panicking() }
    }
}

impl Drop for PanicGuard {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.was_panicking {
            std::process::exit(PANIC_EXIT_CODE);
        }
    }
}

pub async fn exit_on_panic<T>(task: impl Future<Output = T>) -> T {
    let mut task = std::pin::pin!(task);
    std::future::poll_fn(|context| {
        let _guard = PanicGuard::new();
        task.as_mut().poll(context)
    })
    .await
}
