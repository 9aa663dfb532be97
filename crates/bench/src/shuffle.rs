//! A random permutation of `0..count` that is computed, not stored, in both directions.
//!
//! Multiplying by an odd number, adding, and folding the high half of the bits onto the low half are each
//! one-to-one on k-bit numbers. A result of `count` or more is simply scrambled again ("cycle walking"),
//! which takes fewer than two steps on average.

use crate::dice::Dice;

#[derive(Debug, Clone)]
pub struct Shuffle {
    count: u64,
    mask: u64,
    /// At least half the bits, so that a fold undoes itself.
    fold_bits: u32,
    rounds: [Round; 3],
}

#[derive(Debug, Clone)]
struct Round {
    factor: u64,
    inverse: u64,
    offset: u64,
}

impl Shuffle {
    pub fn new(count: u64, mut dice: Dice) -> Shuffle {
        let bits = count.next_power_of_two().ilog2().max(2);
        let rounds = std::array::from_fn(|_| {
            let factor = dice.bits() | 1;
            // Newton's iteration doubles the correct low bits each time, starting from three.
            let inverse =
                (0..5).fold(factor, |x, _| x.wrapping_mul(2u64.wrapping_sub(factor.wrapping_mul(x))));
            Round { factor, inverse, offset: dice.bits() }
        });
        Shuffle { count, mask: (1 << bits) - 1, fold_bits: bits.div_ceil(2), rounds }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn forward(&self, mut x: u64) -> u64 {
        assert!(x < self.count);
        loop {
            for round in &self.rounds {
                x = x.wrapping_mul(round.factor).wrapping_add(round.offset) & self.mask;
                x ^= x >> self.fold_bits;
            }
            if x < self.count {
                return x;
            }
        }
    }

    pub fn backward(&self, mut x: u64) -> u64 {
        assert!(x < self.count);
        loop {
            for round in self.rounds.iter().rev() {
                x ^= x >> self.fold_bits;
                x = x.wrapping_sub(round.offset).wrapping_mul(round.inverse) & self.mask;
            }
            if x < self.count {
                return x;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backward_undoes_forward() {
        for count in [1, 2, 3, 16, 17, 1000, 4097] {
            let shuffle = Shuffle::new(count, Dice::new(count));
            for x in 0..count {
                assert_eq!(shuffle.backward(shuffle.forward(x)), x);
            }
        }
    }
}
