//! A client that asks for cyclic joins and closures, which the engine may evaluate by operators of their own.

use rand::prelude::*;

use super::User;
use crate::question::Question;

impl User<'_> {
    pub(super) fn ask_about_cycles(&mut self) {
        while self.goes_on() {
            let question = match self.random.random_range(0..20) {
                0..5 => Question::Squares(self.recent_lane()),
                5..10 => Question::Closure(self.recent_lane()),
                10..15 => Question::Ancestors(self.recent_lane()),
                15..19 => Question::AllTriangles,
                _ => Question::AllReach,
            };
            let (to, timeout) = (self.choose_node(), self.choose_timeout());
            let outcome = self.client.read(&to, question, self.random.random_bool(0.15), timeout);
            self.note(&to, outcome.err().as_ref());
        }
    }
}
