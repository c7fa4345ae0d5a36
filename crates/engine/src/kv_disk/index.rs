//! Which pages one node has on its disk, and which saved requests retain them. It does no I/O.
//!
//! The pages form a forest, as in memory: a request retains a page and thereby its ancestors, and only leaves are evicted.
//! A page may lack files, for example after a damaged one was removed. Each `Entry` has a slot in the index file.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use crate::block_manager::{EvictionQueue, PageUse, find_exclusive_pages};
use crate::protocol::{DiskInventory, FileChange, OwnerId, PageLocator, RequestTag, StateGroupId};

pub type Slot = u32;

/// Random. It names a file, and is one input of its key.
pub type FileSecret = [u8; 32];

/// Bounds the memory of the index, and the inventory at the start of an epoch. This many pages hold 33 million tokens.
const MAX_PAGE_COUNT: usize = 1 << 19;

/// What a page's entries count towards the capacity.
const PAGE_OVERHEAD_BYTE_COUNT: u64 = 512;

/// An eviction moves the page's requests to an ancestor, which rewrites their slots. It takes one further page for each
/// this many requests, so that its work is proportional to the evicted pages.
const MOVED_REQUESTS_PER_PAGE: usize = 64;

/// Saved by position. A change needs a new `FORMAT_CONTEXT`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Entry {
    /// `request_tag` has retained the page. It stands in for a `Retention` that a crash lost.
    Page {
        locator: PageLocator,
        parent: Option<PageLocator>,
        owner: OwnerId,
        request_tag: RequestTag,
    },
    File {
        locator: PageLocator,
        group_id: StateGroupId,
        secret: FileSecret,
        byte_count: u64,
    },
    Retention {
        request_tag: RequestTag,
        locator: PageLocator,
        time_ns: i64,
    },
}

struct Page {
    slot: Slot,
    parent: Option<PageLocator>,
    owner: OwnerId,
    child_count: u32,
    last_use_ns: i64,
    files: Vec<(StateGroupId, Slot)>,
}

#[derive(Default)]
pub struct DiskIndex {
    entries: Vec<Option<Entry>>,
    free_slots: BTreeSet<Slot>,
    pages: HashMap<PageLocator, Page>,
    retentions: BTreeMap<(RequestTag, PageLocator), Slot>,
    requests_by_page: BTreeSet<(PageLocator, RequestTag)>,
    eviction_queue: EvictionQueue,
    byte_count: u64,
    /// The slots that differ from the index file.
    pub dirty_slots: BTreeSet<Slot>,
    /// Of files that have no entry any more.
    pub obsolete_secrets: Vec<FileSecret>,
    /// For the leader.
    pub changes: Vec<FileChange>,
}

impl DiskIndex {
    /// Keeps the entries that descend from a root page, and the files for which `has_file` holds.
    pub fn from_entries(entries: Vec<Option<Entry>>, has_file: impl Fn(&FileSecret) -> bool) -> Self {
        let mut children = HashMap::<_, Vec<_>>::new();
        for (slot, entry) in (0..).zip(&entries) {
            match entry {
                Some(Entry::Page { parent, .. }) => children.entry(*parent).or_default().push(slot),
                Some(Entry::File { locator, .. } | Entry::Retention { locator, .. }) => {
                    children.entry(Some(*locator)).or_default().push(slot);
                }
                None => {}
            }
        }
        let mut index = Self { entries: vec![None; entries.len()], ..Self::default() };
        let mut pending_slots = children.remove(&None).unwrap_or_default();
        while let Some(slot) = pending_slots.pop() {
            let entry = entries[slot as usize].expect("the slot was listed with its entry");
            let is_valid = match entry {
                Entry::Page { locator, .. } => {
                    pending_slots.extend(children.remove(&Some(locator)).into_iter().flatten());
                    !index.contains_page(locator)
                }
                Entry::File { locator, group_id, secret, .. } => {
                    has_file(&secret) && index.find_file(locator, group_id).is_none()
                }
                Entry::Retention { request_tag, locator, .. } => {
                    !index.retentions.contains_key(&(request_tag, locator))
                }
            };
            if is_valid {
                index.link_entry(slot, entry);
            }
        }
        for slot in (0..entries.len() as Slot).filter(|&slot| index.entries[slot as usize].is_none()) {
            index.free_slots.insert(slot);
            index.dirty_slots.extend(entries[slot as usize].map(|_| slot));
        }
        for entry in entries.into_iter().flatten() {
            if let Entry::Page { locator, request_tag, .. } = entry
                && index.is_unneeded(locator)
            {
                index.retain_page(request_tag, locator, 0);
            }
        }
        index
    }

    pub fn get_entry(&self, slot: Slot) -> Option<Entry> {
        self.entries[slot as usize]
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn find_latest_use_ns(&self) -> i64 {
        self.pages.values().map(|page| page.last_use_ns).max().unwrap_or(0)
    }

    pub fn contains_page(&self, locator: PageLocator) -> bool {
        self.pages.contains_key(&locator)
    }

    pub fn find_file(&self, locator: PageLocator, group_id: StateGroupId) -> Option<FileSecret> {
        let &(_, slot) = self.pages.get(&locator)?.files.iter().find(|(id, _)| *id == group_id)?;
        let Some(Entry::File { secret, .. }) = self.get_entry(slot) else { unreachable!("slot {slot} holds a file") };
        Some(secret)
    }

    pub fn list_secrets(&self) -> impl Iterator<Item = &FileSecret> {
        self.entries
            .iter()
            .filter_map(|entry| if let Some(Entry::File { secret, .. }) = entry { Some(secret) } else { None })
    }

    /// Later changes are relative to the result.
    pub fn take_inventory(&mut self) -> DiskInventory {
        self.changes = Vec::new();
        let files = self.pages.iter().flat_map(|(&locator, page)| page.files.iter().map(move |file| (locator, file.0)));
        let mut request_tags: Vec<_> = self.retentions.keys().map(|&(request_tag, _)| request_tag).collect();
        request_tags.dedup();
        DiskInventory { files: files.collect(), request_tags }
    }

    /// Keeps the eviction queue in step with a change to a page.
    fn update_page(&mut self, locator: PageLocator, update: impl FnOnce(&mut Page)) {
        let page = self.pages.get_mut(&locator).expect("the page is in the index");
        let mut set_evictable = |page: &Page, is_evictable| {
            let page_use = PageUse { last_use_ns: page.last_use_ns, is_reused: false };
            self.eviction_queue.set_evictable(&page.owner, page.slot, page_use, is_evictable);
        };
        set_evictable(page, false);
        update(page);
        set_evictable(page, page.child_count == 0);
    }

    fn link_entry(&mut self, slot: Slot, entry: Entry) {
        self.entries[slot as usize] = Some(entry);
        match entry {
            Entry::Page { locator, parent, owner, .. } => {
                self.byte_count += PAGE_OVERHEAD_BYTE_COUNT;
                self.eviction_queue.add_cached_page(&owner);
                self.pages
                    .insert(locator, Page { slot, parent, owner, child_count: 0, last_use_ns: 0, files: Vec::new() });
                self.update_page(locator, |_| {});
                parent.into_iter().for_each(|parent| self.update_page(parent, |page| page.child_count += 1));
            }
            Entry::File { locator, group_id, byte_count, .. } => {
                self.byte_count += byte_count;
                self.update_page(locator, |page| page.files.push((group_id, slot)));
                self.changes.push(FileChange { locator, group_id, is_stored: true });
            }
            Entry::Retention { request_tag, locator, time_ns } => {
                self.retentions.insert((request_tag, locator), slot);
                self.requests_by_page.insert((locator, request_tag));
                self.update_page(locator, |page| page.last_use_ns = page.last_use_ns.max(time_ns));
            }
        }
    }

    /// A page's parent, and the page of any other entry, must be in the index.
    pub fn add_entry(&mut self, entry: Entry) {
        let slot = self.free_slots.pop_first().unwrap_or_else(|| {
            self.entries.push(None);
            self.entries.len() as Slot - 1
        });
        self.dirty_slots.insert(slot);
        self.link_entry(slot, entry);
    }

    /// A page must be a leaf without files and retentions.
    fn remove_entry(&mut self, slot: Slot) {
        self.free_slots.insert(slot);
        self.dirty_slots.insert(slot);
        match self.entries[slot as usize].take().expect("the slot is in use") {
            Entry::Page { locator, parent, owner, .. } => {
                self.byte_count -= PAGE_OVERHEAD_BYTE_COUNT;
                let last_use_ns = self.pages.remove(&locator).expect("the page is in the index").last_use_ns;
                self.eviction_queue.set_evictable(&owner, slot, PageUse { last_use_ns, is_reused: false }, false);
                self.eviction_queue.remove_cached_page(&owner);
                parent.into_iter().for_each(|parent| self.update_page(parent, |page| page.child_count -= 1));
            }
            Entry::File { locator, group_id, secret, byte_count } => {
                self.byte_count -= byte_count;
                self.update_page(locator, |page| page.files.retain(|&(id, _)| id != group_id));
                self.obsolete_secrets.push(secret);
                self.changes.push(FileChange { locator, group_id, is_stored: false });
            }
            Entry::Retention { request_tag, locator, .. } => {
                self.retentions.remove(&(request_tag, locator));
                self.requests_by_page.remove(&(locator, request_tag));
            }
        }
    }

    /// Does nothing if the page is not in the index.
    pub fn retain_page(&mut self, request_tag: RequestTag, locator: PageLocator, time_ns: i64) {
        let Some(page) = self.pages.get(&locator) else { return };
        for redundant_locator in page.parent.into_iter().chain([locator]) {
            if let Some(&slot) = self.retentions.get(&(request_tag, redundant_locator)) {
                self.remove_entry(slot);
            }
        }
        self.add_entry(Entry::Retention { request_tag, locator, time_ns });
    }

    fn list_requests(&self, locator: PageLocator) -> impl Iterator<Item = RequestTag> {
        self.requests_by_page.range((locator, [0; 16])..=(locator, [u8::MAX; 16])).map(|&(_, request_tag)| request_tag)
    }

    fn is_unneeded(&self, locator: PageLocator) -> bool {
        self.pages.get(&locator).is_some_and(|page| page.child_count == 0)
            && self.list_requests(locator).next().is_none()
    }

    /// Returns the pages in which a request ends, and the slots of those entries.
    fn list_retentions(&self, request_tag: RequestTag) -> impl Iterator<Item = (PageLocator, Slot)> {
        let retentions = self.retentions.range((request_tag, PageLocator::MIN)..);
        retentions.take_while(move |((tag, _), _)| *tag == request_tag).map(|(&(_, locator), &slot)| (locator, slot))
    }

    /// Returns how many of the page and its ancestors only `request_tag` retains, or `None` if the page is not in the index.
    pub fn count_exclusive_pages(&self, request_tag: RequestTag, locator: PageLocator) -> Option<usize> {
        let last_pages = self.list_retentions(request_tag).map(|(locator, _)| locator).collect();
        let exclusive_pages = find_exclusive_pages(last_pages, |locator| {
            let Page { parent, child_count, .. } = self.pages[&locator];
            (parent, child_count, self.list_requests(locator).all(|other_tag| other_tag == request_tag))
        });
        let pages = std::iter::successors(Some(locator), |locator| self.pages[locator].parent);
        self.contains_page(locator).then(|| pages.take_while(|locator| exclusive_pages.contains(locator)).count())
    }

    /// Removes the pages that only this request has retained.
    pub fn release_request(&mut self, request_tag: RequestTag) {
        for (locator, slot) in Vec::from_iter(self.list_retentions(request_tag)) {
            self.remove_entry(slot);
            let mut next_locator = Some(locator);
            while let Some(locator) = next_locator.filter(|&locator| self.is_unneeded(locator)) {
                next_locator = self.remove_leaf(locator);
            }
        }
    }

    /// Returns the parent. No request may end in the page.
    fn remove_leaf(&mut self, locator: PageLocator) -> Option<PageLocator> {
        let Page { slot, parent, ref files, .. } = self.pages[&locator];
        files.clone().into_iter().for_each(|(_, slot)| self.remove_entry(slot));
        self.remove_entry(slot);
        parent
    }

    /// Removes a leaf, and if it has many requests, ancestors that would be evicted next. The requests of the removed
    /// pages then retain the nearest remaining ancestor.
    fn evict_leaf(&mut self, leaf_locator: PageLocator) {
        let last_use_ns = self.pages[&leaf_locator].last_use_ns;
        let (mut locator, mut request_tags) = (leaf_locator, BTreeSet::new());
        for page_count in 1.. {
            for request_tag in Vec::from_iter(self.list_requests(locator)) {
                self.remove_entry(self.retentions[&(request_tag, locator)]);
                request_tags.insert(request_tag);
            }
            let Some(parent) = self.remove_leaf(locator) else { return };
            locator = parent;
            let page = &self.pages[&parent];
            let is_next_victim = page.child_count == 0 && page.last_use_ns <= last_use_ns;
            if !is_next_victim || request_tags.len() <= MOVED_REQUESTS_PER_PAGE * page_count {
                break;
            }
        }
        request_tags.into_iter().for_each(|request_tag| self.retain_page(request_tag, locator, last_use_ns));
    }

    /// Does nothing if the file has been replaced or removed.
    pub fn remove_file(&mut self, locator: PageLocator, group_id: StateGroupId, secret: FileSecret) {
        if self.find_file(locator, group_id) == Some(secret) {
            let file = self.pages[&locator].files.iter().find(|(id, _)| *id == group_id);
            self.remove_entry(file.expect("the file was found").1);
        }
    }

    /// Evicts by the policy of the memory, until at most `max_byte_count` bytes are left, or until `new_page`, for which
    /// that makes room, is gone.
    pub fn evict_pages(&mut self, max_byte_count: u64, new_page: Option<PageLocator>) {
        while (self.byte_count > max_byte_count || self.pages.len() > MAX_PAGE_COUNT)
            && new_page.is_none_or(|locator| self.contains_page(locator))
        {
            let slot = self.eviction_queue.find_victim(None).expect("a forest has a leaf");
            let Some(Entry::Page { locator, .. }) = self.get_entry(slot) else {
                unreachable!("slot {slot} holds a page")
            };
            self.evict_leaf(locator);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicting_a_shared_document_rewrites_a_bounded_number_of_slots_for_each_page() {
        let (page_count, request_count, mut index) = (500_u64, 2000_u128, DiskIndex::default());
        let get_locator = |page_index: u64| {
            PageLocator::from_hash(blake3::hash(&page_index.to_le_bytes()).as_bytes().first_chunk().unwrap())
        };
        for page_index in 0..page_count {
            let (locator, parent) = (get_locator(page_index), page_index.checked_sub(1).map(get_locator));
            index.add_entry(Entry::Page { locator, parent, owner: [0; 32], request_tag: [0; 16] });
        }
        (0..request_count).for_each(|id| index.retain_page(id.to_le_bytes(), get_locator(page_count - 1), 1));
        // A later request ends in page 99, so the pages up to it are not the next victims.
        index.retain_page([u8::MAX; 16], get_locator(99), 2);
        let mut slot_count = 0;
        for remaining_count in (100..page_count).rev() {
            index.dirty_slots.clear();
            index.evict_pages(remaining_count * PAGE_OVERHEAD_BYTE_COUNT, None);
            slot_count += index.dirty_slots.len();
        }
        assert!(slot_count <= 100 * 400, "the eviction of 400 pages rewrote {slot_count} slots");
        index.release_request([u8::MAX; 16]);
        (1..request_count).for_each(|id| index.release_request(id.to_le_bytes()));
        assert_eq!(index.pages.len(), 100);
        index.release_request([0; 16]);
        assert_eq!(index.get_byte_count(), 0);
    }
}
