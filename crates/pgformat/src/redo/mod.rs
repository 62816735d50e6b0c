//! Applies block changes to pages.

use lakeshared_types::{Lsn, Page, PageId};

use crate::error::{Result, format_error};
use crate::{BlockChange, ChangeKind, FormatError};

/// The change does not fit the page: one of them is corrupt, or an earlier change is missing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot apply {kind:?} at {lsn} to {page}: {reason}")]
pub struct RedoError {
    pub page: PageId,
    pub lsn: Lsn,
    pub kind: ChangeKind,
    pub reason: FormatError,
}

/// Applies `change` to `page`, which must include exactly the earlier changes. The page LSN is not
/// consulted. After an error, the contents of `page` are unspecified.
pub fn redo(page: &mut Page, change: &BlockChange<'_>) -> Result<(), RedoError> {
    let image = change.body.image.ok_or_else(|| format_error!("no image"));
    image
        .and_then(|image| image.restore(page))
        .map_err(|reason| RedoError {
            page: change.page,
            lsn: change.lsn,
            kind: change.body.kind,
            reason,
        })
}
