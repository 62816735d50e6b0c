//! Decides whether a panic fails one request or ends the node.
//!
//! A node that lost a thread, or whose shared state is half updated, could give wrong answers. So a
//! panic aborts the process, unless it happens inside [`catch_panic`].

use std::cell::Cell;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_PANIC_RECOVERABLE: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("panic: {message}")]
pub struct PanicError {
    message: String,
}

/// Restores the thread's previous panic policy when it is dropped.
#[must_use]
pub struct PanicPolicyGuard {
    was_recoverable: bool,
    _not_send: PhantomData<*const ()>,
}

impl PanicPolicyGuard {
    fn new(is_recoverable: bool) -> PanicPolicyGuard {
        PanicPolicyGuard {
            was_recoverable: IS_PANIC_RECOVERABLE.replace(is_recoverable),
            _not_send: PhantomData,
        }
    }
}

impl Drop for PanicPolicyGuard {
    fn drop(&mut self) {
        IS_PANIC_RECOVERABLE.set(self.was_recoverable);
    }
}

/// Makes every panic outside [`catch_panic`] abort the process.
pub fn install_abort_hook() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        default_hook(information);
        if !IS_PANIC_RECOVERABLE.get() {
            std::process::abort();
        }
    }));
}

/// Returns an error if `function` panics on this thread. `function` must update state that outlives
/// its request either in one step or under [`abort_on_panic`].
pub fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, PanicError> {
    let _policy = PanicPolicyGuard::new(true);
    catch_unwind(AssertUnwindSafe(function)).map_err(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| payload.downcast_ref::<&str>().copied());
        PanicError {
            message: text.unwrap_or("no message").to_owned(),
        }
    })
}

/// Suspends an enclosing [`catch_panic`] until the guard is dropped.
pub fn abort_on_panic() -> PanicPolicyGuard {
    PanicPolicyGuard::new(false)
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const SCENARIO_VARIABLE: &str = "LAKESHARED_PANIC_SCENARIO";
    const SIGABRT: i32 = 6;

    fn run_scenario(scenario: &str) {
        install_abort_hook();
        let error = catch_panic(|| {
            drop(abort_on_panic());
            let _policy = (scenario == "shared_state").then(abort_on_panic);
            panic!("scenario {scenario}");
        });
        assert_eq!(error.unwrap_err().message, format!("scenario {scenario}"));
        assert_ne!(scenario, "after_request");
    }

    #[test]
    fn only_a_panic_outside_a_request_or_in_shared_state_aborts() {
        if let Ok(scenario) = std::env::var(SCENARIO_VARIABLE) {
            return run_scenario(&scenario);
        }
        for (scenario, expected) in [
            ("request", (Some(0), None)),
            ("shared_state", (None, Some(SIGABRT))),
            ("after_request", (None, Some(SIGABRT))),
        ] {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("panic::tests").env(SCENARIO_VARIABLE, scenario);
            let status = command.output().unwrap().status;
            assert_eq!((status.code(), status.signal()), expected, "{scenario}");
        }
    }
}
