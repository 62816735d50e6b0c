//! The I/O and the cancellation that expressions need from the node that runs them.

use std::sync::OnceLock;

use lakeshared_plan::{DatabaseLocale, FunctionRequest, FunctionResponse, Program, ScanError};

use crate::Result;

/// Makes a loop over rows cancellable, because one row's value can take milliseconds.
#[derive(Default)]
pub(crate) struct CancellationCounter(usize);

impl CancellationCounter {
    const ROWS_PER_CHECK: usize = 16;

    #[inline]
    pub(crate) fn count_row(&mut self) -> Result<()> {
        self.0 += 1;
        match self.0 % Self::ROWS_PER_CHECK {
            0 => lakeshared_scheduler::check_current_query(),
            _ => Ok(()),
        }
    }
}

/// Its methods block.
pub trait FunctionService: Send + Sync {
    /// Refuses the query if the node lacks `locale`.
    fn prepare_locale(&self, locale: &DatabaseLocale) -> Result<()>;

    fn send_request(
        &self,
        locale: &DatabaseLocale,
        request: &FunctionRequest<&Program>,
    ) -> Result<FunctionResponse>;
}

pub static FUNCTION_SERVICE: OnceLock<Box<dyn FunctionService>> = OnceLock::new();

pub(crate) fn get_function_service() -> Result<&'static dyn FunctionService> {
    let create_error = || ScanError::Refused("this process has no PostgreSQL for functions".into());
    FUNCTION_SERVICE
        .get()
        .map(Box::as_ref)
        .ok_or_else(create_error)
}

pub trait ToastService: Send + Sync {
    /// Blocks until it has read the value of a TOAST pointer. The table source appends to the
    /// pointer whatever this needs, and operators keep those bytes.
    fn read_payload(&self, datum: &[u8]) -> Result<Vec<u8>>;
}

pub static TOAST_SERVICE: OnceLock<Box<dyn ToastService>> = OnceLock::new();

#[cold]
pub(crate) fn read_toast_payload(datum: &[u8]) -> Result<Vec<u8>> {
    let create_error =
        || ScanError::Refused("an expression needs a value that is stored in a TOAST table".into());
    TOAST_SERVICE
        .get()
        .ok_or_else(create_error)?
        .read_payload(datum)
}
