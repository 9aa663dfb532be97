//! The attributes that queries filter, group or sort by.

use serde::{Deserialize, Serialize};

use super::{Entity, Field, Graph, Kind};
use crate::dice::Dice;

pub const LATEST_YEAR: u32 = 2025;
pub const YEARS: u32 = 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    Recruiting,
    Active,
    Completed,
    Terminated,
}

impl Status {
    pub fn draw(dice: &mut Dice) -> Status {
        use Status::*;
        dice.weighted(&[(10, Recruiting), (15, Active), (60, Completed), (15, Terminated)])
    }

    /// The local name of its IRI.
    pub fn name(self) -> &'static str {
        ["Recruiting", "Active", "Completed", "Terminated"][self as usize]
    }
}

/// A compound's numbers. Its mass follows from its atoms, and only an approved one can be withdrawn.
pub struct Chemistry {
    /// Carbon, hydrogen, nitrogen and oxygen.
    pub atoms: [u64; 4],
    pub mass_millidaltons: u64,
    pub is_approved: bool,
    pub is_withdrawn: bool,
}

impl Graph {
    pub fn chemistry(&self, compound: u32) -> Chemistry {
        let mut dice = self.dice(Entity::new(Kind::Compound, compound), Field::Measures);
        let carbon = dice.between(3, 22) + dice.between(3, 22);
        let atoms = [carbon, dice.between(carbon, 2 * carbon), dice.between(2, 6), dice.between(2, 8)];
        let mass: u64 = atoms.iter().zip([12_011, 1_008, 14_007, 15_999]).map(|(n, each)| n * each).sum();
        let is_approved = dice.chance(2, 3);
        Chemistry {
            atoms,
            // The last digit is never zero, so that the decimal is written in its canonical form.
            mass_millidaltons: mass / 10 * 10 + dice.between(1, 9),
            is_approved,
            is_withdrawn: is_approved && dice.chance(1, 12),
        }
    }

    /// Recent years have the most papers.
    pub fn year(&self, paper: u32) -> u32 {
        let mut dice = self.dice(Entity::new(Kind::Paper, paper), Field::Year);
        let span = dice.between(1, YEARS.into());
        LATEST_YEAR - dice.below(span) as u32
    }

    pub fn journal(&self, paper: u32) -> u32 {
        self.draw_journal(&mut self.dice(Entity::new(Kind::Paper, paper), Field::Journal))
    }

    /// Zipf, for papers and for queries alike.
    pub fn draw_journal(&self, dice: &mut Dice) -> u32 {
        dice.zipf((self.count(Kind::Paper) / 1000).clamp(20, 30_000).into()) as u32
    }

    /// A trial's phase, and its status as generated. 2% are recruiting for phase 3.
    pub fn progress(&self, trial: u32) -> (u32, Status) {
        let mut dice = self.dice(Entity::new(Kind::Trial, trial), Field::Progress);
        (dice.weighted(&[(30, 1), (35, 2), (20, 3), (15, 4)]), Status::draw(&mut dice))
    }
}
