//! A constraint whose parser exists only between a mask and `release_state`.

use std::sync::Arc;

use caldera_sampling::{Constraint, MaskError, TokenConstraint, TokenMask};

use crate::GrammarCompiler;
use crate::matcher::GrammarConstraint;

struct ReleasableConstraint {
    compiler: Arc<GrammarCompiler>,
    definition_json: String,
    state: Option<Box<GrammarConstraint>>,
}

impl TokenConstraint for ReleasableConstraint {
    fn compute_mask(&mut self, generated: &[u32]) -> Result<Option<TokenMask>, MaskError> {
        let create_state = || GrammarConstraint::new(Arc::clone(&self.compiler), self.definition_json.clone()).into();
        self.state.get_or_insert_with(create_state).compute_mask(generated)
    }

    fn release_state(&mut self) {
        self.state = None;
    }
}

impl GrammarCompiler {
    /// Like `start_constraint`, but keeps `definition_json`, so that `Constraint::release_state` frees the parser.
    pub fn start_releasable_constraint(self: &Arc<Self>, definition_json: String) -> Constraint {
        Constraint::start(Box::new(ReleasableConstraint { compiler: Arc::clone(self), definition_json, state: None }))
    }
}
