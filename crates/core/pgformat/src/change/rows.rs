//! The row versions that a change to a heap page creates and ends.

use lakeshared_types::{Fork, PAGE_SIZE, Xid};
use smallvec::SmallVec;

use super::heap_records::{
    Insert, LoggedTuple, UPDATE_PREFIX_FROM_OLD, UPDATE_SUFFIX_FROM_OLD, Update, XmaxChange,
    visit_inserted_tuples,
};
use super::{BlockChange, ChangeKind};
use crate::error::Result;
use crate::page::{OffsetNumber, PageHeader};
use crate::tuple::TupleBody;

/// `xid` is the transaction or subtransaction that wrote the record, never a multixact. The change
/// takes effect if and when that XID commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowChange<'a> {
    /// A new version. It replaces any earlier one at `offset`, which no snapshot can see any more.
    Insert {
        offset: OffsetNumber,
        xid: Xid,
        tuple: TupleBody<'a>,
    },
    /// The version at `offset` is deleted or superseded. An earlier deleter of it has aborted.
    /// A failed speculative insertion is deleted by the XID that inserted it.
    Delete { offset: OffsetNumber, xid: Xid },
    /// The record does not describe the page's rows, so they must be read from the page after redo.
    PageReplaced,
}

pub type RowChanges<'a> = SmallVec<[RowChange<'a>; 2]>;

impl<'a> BlockChange<'a> {
    /// Returns the row changes in order. The page must belong to a table. Locking, pruning,
    /// freezing and changes to other forks have none. Only a multi-insert allocates.
    pub fn list_row_changes(&self) -> Result<RowChanges<'a>> {
        let body = &self.body;
        let mut changes = RowChanges::new();
        match body.kind {
            _ if self.page.fork.fork != Fork::Main => {}
            // Where `wal_level = logical` does not apply, an image replaces the tuple data.
            ChangeKind::HeapInsert
            | ChangeKind::HeapMultiInsert
            | ChangeKind::HeapUpdate
            | ChangeKind::HeapUpdateNew
                if body.block_data.is_empty() =>
            {
                changes.push(RowChange::PageReplaced);
            }
            ChangeKind::HeapInsert => {
                let offset = Insert::parse(body.main_data)?.offset;
                changes.push(self.create_insert(offset, LoggedTuple::parse(body.block_data)?)?);
            }
            ChangeKind::HeapMultiInsert => visit_inserted_tuples(body, |offset, tuple| {
                changes.push(self.create_insert(offset, tuple)?);
                Ok(())
            })?,
            ChangeKind::HeapDelete | ChangeKind::HeapUpdateOld => {
                changes.push(self.create_delete()?);
            }
            ChangeKind::HeapUpdate | ChangeKind::HeapUpdateNew => self.add_update(&mut changes)?,
            ChangeKind::Image | ChangeKind::VerbatimImage if self.is_image_of_empty_page()? => {}
            ChangeKind::Image
            | ChangeKind::VerbatimImage
            | ChangeKind::HeapInplace
            | ChangeKind::Generic => changes.push(RowChange::PageReplaced),
            _ => {}
        }
        Ok(changes)
    }

    fn add_update(&self, changes: &mut RowChanges<'a>) -> Result<()> {
        let update = Update::parse(self.body.main_data)?;
        if update.old.flags & (UPDATE_PREFIX_FROM_OLD | UPDATE_SUFFIX_FROM_OLD) != 0 {
            changes.push(RowChange::PageReplaced);
            return Ok(());
        }
        if self.body.kind == ChangeKind::HeapUpdate {
            changes.push(self.create_delete()?);
        }
        let tuple = LoggedTuple::parse(self.body.block_data)?;
        changes.push(self.create_insert(update.new_offset, tuple)?);
        Ok(())
    }

    fn create_insert(&self, offset: OffsetNumber, tuple: LoggedTuple<'a>) -> Result<RowChange<'a>> {
        Ok(RowChange::Insert {
            offset,
            xid: self.body.xid,
            tuple: TupleBody::split(
                tuple.infomask2,
                tuple.infomask,
                tuple.data_offset,
                tuple.bytes,
            )?,
        })
    }

    fn create_delete(&self) -> Result<RowChange<'a>> {
        Ok(RowChange::Delete {
            offset: XmaxChange::parse(self.body.main_data)?.offset,
            xid: self.body.xid,
        })
    }

    /// PostgreSQL logs an image of an empty heap page only if the page never held a logged tuple.
    fn is_image_of_empty_page(&self) -> Result<bool> {
        let Some(image) = self.body.image else {
            return Ok(false);
        };
        let mut page = [0; PAGE_SIZE];
        image.restore(&mut page)?;
        Ok(PageHeader::read(&page).get_line_pointer_count() == 0)
    }
}
