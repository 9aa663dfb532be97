//! The report as an SVG picture: two panels of waits on one logarithmic scale. An infinite wait is drawn
//! at the top.

use super::{Period, Report, Run};
use crate::command::Mode;

const WIDTH: f64 = 960.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = 930.0;
const PANEL_HEIGHT: f64 = 240.0;
const PANEL_PITCH: f64 = 320.0;
const DECADES: [&str; 7] = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "failed"];

const MEDIAN: &str = "#56b4e9";
const TAIL: &str = "#0b4f8a";
const WRITES: &str = "#e69f00";
const LIMIT: &str = "#d11141";

struct Panel {
    top: f64,
    svg: String,
}

impl Panel {
    fn new(index: u32, heading: &str, legend: &[(&str, &str)]) -> Panel {
        let mut panel = Panel { top: 70.0 + PANEL_PITCH * f64::from(index), svg: String::new() };
        panel.text(LEFT, panel.top - 14.0, "start", "#000", heading);
        for (place, (colour, name)) in (0..).zip(legend.iter().rev()) {
            panel.text(
                RIGHT - 100.0 * f64::from(place),
                panel.top - 14.0,
                "end",
                colour,
                &format!("■ {name}"),
            );
        }
        for (exponent, name) in (-1..).zip(DECADES) {
            let wait_ms = 10f64.powi(exponent);
            panel.line("#ddd", 1.0, &[(0.0, wait_ms), (1.0, wait_ms)]);
            panel.text(LEFT - 8.0, panel.y(wait_ms) + 4.0, "end", "#555", name);
        }
        panel
    }

    fn x(&self, fraction: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * fraction
    }

    fn y(&self, wait_ms: f64) -> f64 {
        let height = ((wait_ms.log10() + 1.0) / (DECADES.len() - 1) as f64).clamp(0.0, 1.0);
        self.top + PANEL_HEIGHT * (1.0 - height)
    }

    fn text(&mut self, x: f64, y: f64, anchor: &str, colour: &str, words: &str) {
        self.svg +=
            &format!("<text x='{x:.0}' y='{y:.0}' text-anchor='{anchor}' fill='{colour}'>{words}</text>\n");
    }

    fn label(&mut self, fraction: f64, line: u32, words: &str) {
        self.text(
            self.x(fraction),
            self.top + PANEL_HEIGHT + 16.0 + 13.0 * f64::from(line),
            "middle",
            "#555",
            words,
        );
    }

    /// Each point is a fraction of the width, and a wait.
    fn line(&mut self, colour: &str, width: f64, points: &[(f64, f64)]) {
        let points: String = points
            .iter()
            .map(|&(fraction, wait_ms)| format!("{:.1},{:.1} ", self.x(fraction), self.y(wait_ms)))
            .collect();
        self.svg +=
            &format!("<polyline fill='none' stroke='{colour}' stroke-width='{width}' points='{points}'/>\n");
    }
}

impl Report {
    pub fn plot(&self) -> String {
        let run = self.main_run();
        let panels = match self.mode {
            Mode::Open => vec![by_class(0, run), over_time(1, run)],
            Mode::Search => vec![by_rate(0, &self.runs), by_class(1, run)],
            Mode::Serial => vec![by_class(0, run)],
            Mode::PeakWrites => vec![over_time(0, run)],
        };
        let height = 40.0 + PANEL_PITCH * panels.len() as f64;
        let summary = match self.mode {
            Mode::Serial => format!("one query at a time: geometric mean {:.2} ms", run.geometric_mean_ms),
            _ => run.in_one_line(),
        };
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' width='{WIDTH}' height='{height}' \
             font-family='sans-serif' font-size='12'>\n<rect width='100%' height='100%' fill='#fff'/>\n\
             <text x='{LEFT}' y='18' font-size='14' font-weight='bold'>{summary}</text>\n\
             <text x='{LEFT}' y='34' fill='#555'>{}</text>\n{}</svg>\n",
            self.title(),
            panels.into_iter().map(|panel| panel.svg).collect::<String>()
        )
    }
}

fn by_class(index: u32, run: &Run) -> Panel {
    let mut panel = Panel::new(index, "Each class", &[(MEDIAN, "p50"), (TAIL, "p99"), (LIMIT, "limit")]);
    for (place, class) in run.classes.iter().enumerate() {
        let middle = (place as f64 + 0.5) / run.classes.len() as f64;
        for (offset, colour, wait_ms) in
            [(-0.014, MEDIAN, class.waits.p50_ms), (0.014, TAIL, class.waits.p99_ms)]
        {
            panel.line(colour, 22.0, &[(middle + offset, 0.0), (middle + offset, wait_ms)]);
        }
        panel.line(LIMIT, 2.0, &[(middle - 0.035, class.limit_ms), (middle + 0.035, class.limit_ms)]);
        for (line, words) in (0..).zip(class.class.rsplitn(2, '-').collect::<Vec<_>>().into_iter().rev()) {
            panel.label(middle, line, &words.replace('-', " "));
        }
    }
    panel
}

fn over_time(index: u32, run: &Run) -> Panel {
    let legend = [(MEDIAN, "query p50"), (TAIL, "query p99"), (WRITES, "write p99")];
    let mut panel = Panel::new(index, "Over time", &legend);
    let series: [fn(&Period) -> f64; 3] =
        [|at| at.queries.p50_ms, |at| at.queries.p99_ms, |at| at.writes.p99_ms];
    for ((colour, _), wait_ms) in legend.into_iter().zip(series) {
        let points = run.timeline.iter().map(|period| (period.start_s / run.seconds, wait_ms(period)));
        panel.line(colour, 2.0, &points.filter(|point| point.1 > 0.0).collect::<Vec<_>>());
    }
    for fraction in [0.0, 0.2, 0.4, 0.6, 0.8, 1.0] {
        panel.label(fraction, 0, &format!("{:.0} s", fraction * run.seconds));
    }
    panel
}

fn by_rate(index: u32, runs: &[Run]) -> Panel {
    let mut panel =
        Panel::new(index, "By queries offered a second", &[(MEDIAN, "p50"), (TAIL, "p99"), (LIMIT, "limit")]);
    let mut steps: Vec<_> =
        runs.iter().filter_map(|run| Some((run.offered_queries_per_s?, &run.queries))).collect();
    steps.sort_by(|a, b| a.0.total_cmp(&b.0));
    let highest = steps.last().map_or(1.0, |step| step.0);
    panel.line(LIMIT, 2.0, &[(0.0, 1000.0), (1.0, 1000.0)]);
    panel.line(
        MEDIAN,
        2.0,
        &steps.iter().map(|(rate, waits)| (rate / highest, waits.p50_ms)).collect::<Vec<_>>(),
    );
    panel.line(
        TAIL,
        2.0,
        &steps.iter().map(|(rate, waits)| (rate / highest, waits.p99_ms)).collect::<Vec<_>>(),
    );
    for fraction in [0.0, 0.25, 0.5, 0.75, 1.0] {
        panel.label(fraction, 0, &format!("{:.0}", fraction * highest));
    }
    panel
}
