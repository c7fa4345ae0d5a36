//! The n-gram tables of DeepSeek V4.1, which add what they hold for a row's last tokens to its residual streams.

mod multipliers;
mod token_classes;

use std::ops::Range;
use std::sync::Arc;

pub(crate) use self::token_classes::read_token_classes;
use crate::tensor::Tensor;

/// The longest n-gram. A row has hashes for 2 to this many tokens.
pub const MAX_NGRAM_LENGTH: usize = 4;

#[derive(Clone, Debug, PartialEq)]
pub struct NgramConfig {
    /// The columns for each length of n-gram. Each column has its own rows of a table, and gives one of them.
    pub head_count: usize,
    pub row_size: usize,
    pub class_count: usize,
    /// Its class stands for the tokens before the start of the sequence, and up to the end of an image.
    pub padding_token_id: usize,
    /// For each token ID. It is empty if only the model's headers were opened.
    pub token_classes: Arc<[u32]>,
    pub tables: Vec<NgramTable>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct NgramTable {
    /// The table is read before this layer.
    pub layer_index: usize,
    pub multipliers: [u64; MAX_NGRAM_LENGTH],
    /// The rows of each column. Their counts are distinct primes.
    pub column_rows: Vec<Range<usize>>,
}

#[derive(Clone, Debug)]
pub struct NgramTensors {
    /// From the rows of all columns to a key for each stream, and one value.
    pub projection: Tensor,
    pub table: Tensor,
    /// For each stream, the weights of its own channels and those of its key.
    pub gate: [Tensor; 2],
    /// `NgramTable::column_rows`.
    pub column_rows: Vec<Range<usize>>,
}

impl NgramConfig {
    pub fn count_columns(&self) -> usize {
        (MAX_NGRAM_LENGTH - 1) * self.head_count
    }

    /// Adds a table for each of `layer_indexes`. Their columns have consecutive primes from `min_row_count` on.
    pub(crate) fn add_tables(&mut self, layer_indexes: &[usize], min_row_count: usize) {
        let is_prime = |&number: &usize| (2..=number.isqrt()).all(|divisor| !number.is_multiple_of(divisor));
        let mut primes = (min_row_count.max(2)..).filter(is_prime);
        for &layer_index in layer_indexes {
            let column_rows = primes.by_ref().take(self.count_columns()).scan(0, |end, row_count| {
                *end += row_count;
                Some(*end - row_count..*end)
            });
            let multipliers = multipliers::draw_multipliers(layer_index, self.class_count);
            self.tables.push(NgramTable { layer_index, multipliers, column_rows: column_rows.collect() });
        }
    }

    pub fn find_table(&self, layer_index: usize) -> Option<&NgramTable> {
        self.tables.iter().find(|table| table.layer_index == layer_index)
    }
}

impl NgramTable {
    pub fn count_rows(&self) -> usize {
        self.column_rows.last().map_or(0, |rows| rows.end)
    }

    /// Returns the index, within `column`, of the row for `classes`, which start with that of the latest token.
    pub fn select_row(&self, column: usize, classes: [u32; MAX_NGRAM_LENGTH]) -> usize {
        let length = 2 + column * (MAX_NGRAM_LENGTH - 1) / self.column_rows.len();
        let terms = classes.into_iter().zip(self.multipliers).take(length);
        let hash = terms.fold(0, |hash, (class, multiplier)| hash ^ u64::from(class).wrapping_mul(multiplier));
        (hash % self.column_rows[column].len() as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_have_the_multipliers_and_row_counts_of_the_published_model() {
        let mut config = NgramConfig {
            head_count: 8,
            row_size: 256,
            class_count: 99_092,
            padding_token_id: 2,
            token_classes: Arc::default(),
            tables: Vec::new(),
        };
        config.add_tables(&[1, 14], 16_000_000);
        let expected = [
            ([76632096046245, 4839876093313, 35959672319349, 73987337458391], 384_006_168),
            ([67716810739261, 51510806800915, 30921347202721, 82619226485591], 384_016_682),
        ];
        assert!(config.tables.iter().map(|table| (table.multipliers, table.count_rows())).eq(expected));
    }
}
