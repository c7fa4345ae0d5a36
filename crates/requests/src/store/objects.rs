//! The objects in a store. Each has a row, and one value with its body. See `crate::object`.

use super::index::create_entry_error;
use super::index::keys::{KeyKind, Term, encode_time};
use super::lookup::LookupKey;
use super::{Database, EXPIRY_BATCH_SIZE, Row, Store, StoreResult, read_record};
use crate::api::RequestId;
use crate::listing::ListingPosition;
use crate::object::{MAX_OBJECT_BYTE_COUNT, MAX_OBJECT_PAGE_SIZE, ObjectCursor, ObjectFilter, ObjectId, ObjectPage};
use crate::record::{Summary, Update};

impl<D: Database> Store<D> {
    /// Saves `summary`, the join of `previous` and `update`, which is an object.
    pub(super) fn save_object(&mut self, previous: Option<&Row>, summary: Summary, update: &Update) -> StoreResult<()> {
        let mut row = Row::from_summary(summary);
        match (previous.filter(|previous| previous.summary.state.has_content()), row.summary.state.has_content()) {
            (Some(previous), true) => row = Row { summary: row.summary, ..previous.clone() },
            (Some(previous), false) => self.erase_content(previous)?,
            (None, true) => {
                // The first write is missing only after a salvage or a failed write. A merge follows each.
                let Some(body) = &update.object_body else { return Ok(()) };
                row.part_count = self.database.write_object_body(update.id, body)?;
                row.lookup_keys = body.key.iter().map(LookupKey::from_object_key).collect();
                row.ended_at_ms = Some(self.metadata.clock_ms.saturating_sub_unsigned(update.age_ms));
                row.max_retention_s = body.retention_s;
            }
            (None, false) => {}
        }
        self.save_row(previous, &row)
    }

    /// Returns one batch of the objects whose retention has ended.
    pub(super) fn list_expired_objects(&mut self) -> StoreResult<Vec<Row>> {
        let [_, last_key] = KeyKind::ObjectDeadline.create_bounds(&[&encode_time(self.metadata.clock_ms)]);
        let bounds = [KeyKind::ObjectDeadline.create_key(&[]), last_key];
        let entries = self.database.list_index_entries(&bounds, EXPIRY_BATCH_SIZE)?;
        entries.iter().map(|(key, _)| self.read_indexed_row(key)).collect()
    }

    /// Executes `StoreCommand::ListObjects`.
    pub(super) fn list_objects(
        &mut self,
        filter: ObjectFilter,
        after: Option<ObjectCursor>,
        page_size: usize,
    ) -> StoreResult<ObjectPage> {
        let term = match (filter.key, filter.owner) {
            (Some(key), _) => Term::from_object(filter.kind, &LookupKey::from_object_key(&key).0),
            (None, Some(owner)) => Term::from_object(filter.kind, &owner.0),
            (None, None) => Term::from_object(filter.kind, &[]),
        };
        let mut bounds = term.create_bounds(None);
        if let Some((order, id)) = after {
            bounds[0] = term.create_key(ListingPosition::from_object(order, RequestId(id.0)).get_next());
        }
        let (page_size, mut page, mut byte_count) =
            (page_size.clamp(1, MAX_OBJECT_PAGE_SIZE), ObjectPage::default(), 0);
        let mut entries = self.database.list_index_entries(&bounds, page_size + 1)?.into_iter();
        for (key, _) in entries.by_ref().take(page_size) {
            let row = self.read_indexed_row(&key)?;
            let order = row.summary.state.get_object().ok_or_else(create_entry_error)?.header.order;
            page.continues_after = Some(((order.epoch_counter, order.sequence), ObjectId(row.summary.id.0)));
            if let Some(object) = read_record(&mut self.database, row, true, 0)?.into_saved_object() {
                byte_count += object.body.content.len();
                page.objects.extend(filter.matches_object(&object).then_some(object));
            }
            if byte_count >= MAX_OBJECT_BYTE_COUNT {
                break;
            }
        }
        page.continues_after.take_if(|_| entries.len() == 0);
        Ok(page)
    }
}
