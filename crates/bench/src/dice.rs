//! Random numbers that can be rolled again: a stream is named by a few integers, and costs nothing to open.
//!
//! Only integer arithmetic is used. Machines that generate parts of one graph must agree on every roll, and
//! `pow` and `ln` differ between mathematics libraries. Nor may a library's upgrade change the graph, so the
//! generator (SplitMix64) is written out here.

const GOLDEN_GAMMA: u64 = 0x9E37_79B9_7F4A_7C15;

#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub struct Dice(u64);

fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// `value` times a fraction that is given in units of 2^-64, rounded down.
fn scale(value: u64, fraction: u64) -> u64 {
    ((u128::from(value) * u128::from(fraction)) >> 64) as u64
}

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(mix(seed.wrapping_add(GOLDEN_GAMMA)))
    }

    /// An unrelated stream, the same for the same `name`.
    pub fn fork(&self, name: u64) -> Dice {
        Dice(mix(self.0 ^ mix(name.wrapping_add(GOLDEN_GAMMA))))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_GAMMA);
        mix(self.0)
    }

    pub fn below(&mut self, count: u64) -> u64 {
        scale(count, self.bits())
    }

    /// Both ends are included.
    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        low + self.below(high - low + 1)
    }

    pub fn chance(&mut self, times: u64, out_of: u64) -> bool {
        self.below(out_of) < times
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    /// Puts `items` in a uniformly random order.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last as u64 + 1) as usize);
        }
    }

    /// One of `choices`, whose weights are percentages that add up to 100.
    pub fn weighted<T: Copy>(&mut self, choices: &[(u64, T)]) -> T {
        let mut roll = self.below(100);
        for &(percent, choice) in choices {
            if roll < percent {
                return choice;
            }
            roll -= percent;
        }
        unreachable!("the weights add up to less than 100");
    }

    /// `count` times u to the `power`, for a uniform u: below `count`, with a mean of `count / (power + 1)`.
    /// Taken as a rank, a power of 2 gives in-degrees with a Pareto tail.
    pub fn skewed(&mut self, count: u64, power: u32) -> u64 {
        let uniform = self.bits();
        scale(count, (1..power).fold(uniform, |product, _| scale(product, uniform)))
    }

    /// A rank below `count`, with probability exactly in proportion to 1 / (rank + 1).
    ///
    /// Every octave of ranks has about the same mass, so choose an octave, then a rank in it, and reject in
    /// proportion to how far the rank is into its octave. At least half of all tries succeed.
    pub fn zipf(&mut self, count: u64) -> u64 {
        loop {
            let octave_start = 1 << self.below(u64::from(count.ilog2()) + 1);
            let place = octave_start + self.below(octave_start);
            if place <= count && self.chance(octave_start, place) {
                return place - 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_follows_one_over_rank() {
        let mut dice = Dice::new(1);
        let mut counts = [0.0; 11];
        for _ in 0..1_000_000 {
            counts[dice.zipf(11) as usize] += 1.0;
        }
        for (rank, count) in counts.iter().enumerate() {
            let ratio: f64 = count * (rank + 1) as f64 / counts[0];
            assert!((0.97..1.03).contains(&ratio), "rank {rank}: {ratio}");
        }
    }
}
