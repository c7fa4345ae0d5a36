//! Finds the requests of a `RequestFilter` through the index's terms. It reads only the bodies of those that have a term
//! for each of the filter's conditions.

use super::index::create_entry_error;
use super::index::keys::Term;
use super::{Database, READ_BYTE_LIMIT, Store, StoreResult, read_record};
use crate::api::{FIRST_CHOICE_LABEL, Owner, RequestId};
use crate::listing::{ListingPage, ListingPosition, RequestFilter, RequestListing, hash_label_value};
use crate::record::Phase;
use crate::store::accounts::count_content_bytes;

/// A page ends after this many steps through the index, whether or not they match, so that no write waits long.
const MAX_STEP_COUNT: usize = 2048;

/// It also ends once its records have this size.
const MAX_PAGE_READ_BYTE_COUNT: u64 = 4 * READ_BYTE_LIMIT as u64;

/// The ascending positions of the requests that have a term, and that owner if there is one.
struct TermCursor {
    /// `None` if the cursor has no position after `head`.
    source: Option<(Term, Option<Owner>)>,
    /// The result of the last seek.
    head: Option<ListingPosition>,
}

impl TermCursor {
    fn new(term: Term, owner: Option<Owner>) -> Self {
        Self { source: Some((term, owner)), head: None }
    }

    /// Returns the first position from `start` on. `start` must not be below that of an earlier call.
    fn seek(&mut self, database: &mut impl Database, start: ListingPosition) -> StoreResult<Option<ListingPosition>> {
        self.head.take_if(|head| *head < start);
        if let (None, Some((term, owner))) = (self.head, self.source) {
            let [first_key, last_key] = term.create_bounds(owner.as_ref());
            match database.list_index_entries(&[first_key.max(term.create_key(start)), last_key], 1)?.pop() {
                Some((key, _)) => self.head = Some(Term::parse_position(&key).ok_or_else(create_entry_error)?),
                None => self.source = None,
            }
        }
        Ok(self.head)
    }
}

/// A request may meet it if one of the cursors has its position.
type Condition = Vec<TermCursor>;

impl<D: Database> Store<D> {
    fn list_conditions(&mut self, filter: &RequestFilter) -> StoreResult<Vec<Condition>> {
        let create_cursor = |term| TermCursor::new(term, filter.owner);
        let mut conditions = Vec::from_iter(filter.labels.iter().map(|(name, value)| {
            let terms =
                [Term::from_label(name, value), Term::from_label(name, &hash_label_value(value)), Term::MANY_LABELS];
            Condition::from(terms.map(create_cursor))
        }));
        if !filter.identities.is_empty() {
            let key_terms = filter.identities.iter().map(String::as_str).chain([""]).map(Term::from_key_name);
            let owners = filter.identities.iter().map(|identity| Owner::from_identity(identity.as_bytes()));
            let owner_cursors = owners.map(|owner| TermCursor::new(Term::ANY, Some(owner)));
            conditions.push(key_terms.map(create_cursor).chain(owner_cursors).collect());
        }
        if !filter.ids.is_empty() {
            let mut cursors = Vec::new();
            for &id in &filter.ids {
                cursors.push(create_cursor(Term::from_label(FIRST_CHOICE_LABEL, &id.to_string())));
                if self.database.read_row(id)?.is_some_and(|row| !row.summary.state.is_erased()) {
                    let head = Some(ListingPosition::from_body(id, &*self.database.read_body(id)?));
                    cursors.push(TermCursor { source: None, head });
                }
            }
            conditions.push(cursors);
        }
        if conditions.is_empty() {
            conditions.push([Term::ANY, Term::from_key_name("")].map(create_cursor).into());
        }
        Ok(conditions)
    }

    /// Returns the listing of `id` and the size of what it has read. An erasure removes a tombstone's terms only later.
    fn read_listing(&mut self, id: RequestId) -> StoreResult<Option<(RequestListing, u64)>> {
        let row = self.database.read_row(id)?.ok_or_else(create_entry_error)?;
        if row.summary.state.is_erased() {
            return Ok(None);
        }
        let (body, mut summary) = (self.database.read_body(id)?, row.summary.clone());
        let mut tokens = Vec::new();
        if summary.state.superseded_completion.is_some()
            || summary.state.has_final_completion() && matches!(summary.state.phase, Phase::Failed(_))
        {
            let record = read_record(&mut self.database, row, false, 0)?;
            (summary.state.phase, tokens) = (record.get_visible_phase(), record.tokens);
        }
        let listing =
            RequestListing::new(id, &body, &summary.state, summary.state.limit_token_count(summary.token_count));
        Ok(Some((listing, count_content_bytes(&body.request, &tokens))))
    }

    /// Executes `StoreCommand::ListRequests`.
    pub(super) fn list_requests(
        &mut self,
        filter: &RequestFilter,
        after: Option<ListingPosition>,
    ) -> StoreResult<ListingPage> {
        let mut page = ListingPage::default();
        if filter.is_running_only {
            return Ok(page);
        }
        let (mut conditions, mut byte_count) = (self.list_conditions(filter)?, 0);
        let mut start = after.map_or(ListingPosition::FIRST, ListingPosition::get_next);
        for _ in 0..MAX_STEP_COUNT {
            // Each condition skips to its next position, until all have the same one.
            let mut positions = Vec::new();
            for cursors in &mut conditions {
                let heads = cursors.iter_mut().filter_map(|cursor| cursor.seek(&mut self.database, start).transpose());
                let Some(head) = heads.collect::<StoreResult<Vec<_>>>()?.into_iter().min() else { return Ok(page) };
                start = head;
                positions.push(head);
            }
            if positions[0] < start {
                continue;
            }
            if let Some((listing, read_byte_count)) = self.read_listing(start.get_id())? {
                byte_count += read_byte_count;

                let is_match = filter.matches_listing(&listing);
                page.listings.extend(is_match.then_some(listing));
            }
            start = start.get_next();
            if page.listings.len() >= filter.get_page_size() || byte_count >= MAX_PAGE_READ_BYTE_COUNT {
                break;
            }
        }
        Ok(ListingPage { continues_after: Some(start.get_previous()), ..page })
    }
}
