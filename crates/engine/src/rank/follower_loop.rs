//! The step loop of a follower: it executes the plans that the leader broadcasts.

use std::convert::Infallible;

use caldera_collective::Communicator;

use super::step_executor::StepExecutor;
use crate::error::EpochError;
use crate::protocol::{LeaderMessage, decode_message};

pub fn follow_leader(executor: &mut StepExecutor, communicator: &mut Communicator) -> Result<Infallible, EpochError> {
    executor.get_context().monitor.lock_statistics().scheduler = None;
    let leader = executor.get_context().group.get_leader();
    let (mut message, mut last_step_id) = (Vec::new(), 0);
    loop {
        communicator.broadcast(&executor.get_context().pool, &mut message)?;
        match decode_message(&message, leader)? {
            LeaderMessage::Abandoned(plan) if plan.step_id == last_step_id => {}
            LeaderMessage::Step(plan) | LeaderMessage::Abandoned(plan) if plan.step_id != last_step_id + 1 => {
                return Err(EpochError::InvalidMessage { rank: leader });
            }
            LeaderMessage::Step(plan) => {
                last_step_id = plan.step_id;
                executor.attempt_plan(communicator, &plan)?;
            }
            LeaderMessage::Abandoned(plan) => {
                last_step_id = plan.step_id;
                executor.apply_operations(&plan);
            }
            LeaderMessage::Diverged { ranks } => return Err(EpochError::Diverged { ranks }),
            LeaderMessage::Scrub { is_idle } => executor.scrub_memory(is_idle)?,
        }
    }
}
