//! How much of a virtual machine's time its host takes for others, which Linux calls *steal*.
//!
//! From inside, that looks like bursts of the process's own work. But it stays with the machine, and not with the work.

use crate::Cpu;

/// Among the times in the first line of `/proc/stat`. Later ones count some of the earlier again.
const STEAL_FIELD: usize = 7;

/// Reads the stolen share of all of a machine's cores.
#[derive(Default)]
pub struct StealMeter {
    /// The stolen time and all time at the last reading, in the kernel's ticks.
    last: Option<(u64, u64)>,
}

impl StealMeter {
    /// The share since the last reading. It is zero at first, and where the system does not tell.
    pub fn read(&mut self, cpu: &Cpu) -> f64 {
        let real = || self.note(&std::fs::read_to_string("/proc/stat").ok()?);
        cpu.simulated_steal().or_else(real).unwrap_or_default()
    }

    fn note(&mut self, stat: &str) -> Option<f64> {
        let fields = stat.strip_prefix("cpu ")?.split_ascii_whitespace().take(STEAL_FIELD + 1);
        let ticks: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
        let (stolen, all) = (*ticks.get(STEAL_FIELD)?, ticks.iter().sum());
        let (stolen_before, all_before) = self.last.replace((stolen, all))?;
        let passed = all.checked_sub(all_before).filter(|&passed| passed > 0)?;
        Some(stolen.checked_sub(stolen_before)?.min(passed) as f64 / passed as f64)
    }
}

#[test]
fn the_share_is_that_between_two_readings_unless_they_make_no_sense() {
    let mut meter = StealMeter::default();
    assert_eq!(meter.note("cpu  10 0 10 70 0 0 0 10 5 0\ncpu0 1 2 3"), None);
    assert_eq!(meter.note("cpu  60 0 10 170 0 0 0 60 55 0\n"), Some(0.25));
    assert_eq!(meter.note("cpu  60 0 10 170 0 0 0 60 55 0\n"), None);
    assert_eq!(meter.note("cpu  90 0 10 270 0 0 0 0 55 0\n"), None);
    assert_eq!(meter.note("cpu  1 2 3 4\ncpu0 1 2 3 4"), None);
}
