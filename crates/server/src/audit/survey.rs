//! Puts the pages of all nodes together: it passes each record once, and then says what the list lacks.
//!
//! The rule is that a list is complete only where something shows it. Each line has a number, so a hole in a file shows. The
//! end of a file is shown by the next one, by the node that still writes it, or by the mark of a stop. A file that is missing
//! is named by the next one, or by a voter.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use hexad_model::NodeId;

use super::lines::{Event, FileName, Mark, Predecessor};
use super::page::{AuditPage, Holdings, Stretch};
use super::writer::Tip;
use super::{AuditNodes, AuditRecord, text_of_micros};

#[derive(Default)]
pub struct AuditSurvey {
    nodes: BTreeMap<NodeId, NodeSurvey>,
}

#[derive(Default)]
struct NodeSurvey {
    files: BTreeMap<FileName, FileSurvey>,
    begins: Option<String>,
    /// What the node itself has said.
    state: Option<State>,
}

struct State {
    tip: Option<Tip>,
    is_failing: bool,
    kept_since: String,
}

#[derive(Default)]
struct FileSurvey {
    numbered: Stretches,
    unnumbered: Stretches,
    marks: BTreeMap<u64, Mark>,
    is_damaged: bool,
    /// What later files say of its end. It has several if a node has started on an old copy of its folder.
    ends: Vec<Predecessor>,
    /// Whether any node has anything of it.
    is_held: bool,
    /// Whether any node has a file of its name, if only an empty one.
    exists: bool,
    is_known_to_voters: bool,
}

/// They are sorted, and none touches another.
#[derive(Default)]
struct Stretches(Vec<Stretch>);

impl Stretches {
    fn has(&self, place: u64) -> bool {
        self.0
            .get(self.0.partition_point(|it| it.places.end <= place))
            .is_some_and(|it| it.places.start <= place)
    }

    fn add(&mut self, mut new: Stretch) {
        let first = self.0.partition_point(|it| it.places.end < new.places.start);
        let end = self.0.partition_point(|it| it.places.start <= new.places.end);
        for old in self.0.drain(first..end) {
            if old.places.start < new.places.start {
                (new.places.start, new.first_time) = (old.places.start, old.first_time);
            }
            if old.places.end > new.places.end {
                (new.places.end, new.last_time) = (old.places.end, old.last_time);
            }
        }
        self.0.insert(first, new);
    }
}

/// A time for which the list cannot vouch for the records of a node.
#[derive(Debug)]
pub struct AuditGap {
    pub node: NodeId,
    pub from: Option<String>,
    /// `None` if it lasts until now.
    pub until: Option<String>,
    cause: Cause,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Cause {
    Lines(u64),
    File,
    Off,
    Dropped(u64),
    Failing,
    UnknownEnd,
    Torn,
    Unnumbered { is_damaged: bool },
    Departed { is_retired: bool },
}

impl AuditGap {
    /// Whether records are known to be missing. Otherwise they only may be.
    pub fn is_certain(&self) -> bool {
        !matches!(
            self.cause,
            Cause::UnknownEnd
                | Cause::Torn
                | Cause::Unnumbered { is_damaged: false }
                | Cause::Departed { .. }
        )
    }
}

impl fmt::Display for AuditGap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, from, until, cause } = self;
        write!(
            f,
            "the list {} records of node {node}",
            if self.is_certain() { "lacks" } else { "may lack" }
        )?;
        match cause {
            Cause::Departed { is_retired: true } => write!(f, ", which has been retired,")?,
            Cause::Departed { is_retired: false } => write!(f, ", which is no member,")?,
            _ => {}
        }
        from.iter().try_for_each(|time| write!(f, " from {time}"))?;
        write!(f, " until {}", until.as_deref().unwrap_or("now"))?;
        match cause {
            Cause::Lines(count) => {
                write!(f, ": {count} lines, or the key of their hashes, are damaged or missing")
            }
            Cause::File => write!(f, ": a file is missing, or could not be written"),
            Cause::Off => write!(f, ": it ran without http.audit_keep"),
            Cause::Dropped(count) => {
                write!(f, ": its disk failed, and {count} administrative requests have none")
            }
            Cause::Failing => write!(f, ": it cannot write them"),
            Cause::UnknownEnd if until.is_some() => {
                write!(
                    f,
                    ", when the records of node {node} begin again: only a copy or an old folder has the earlier ones"
                )
            }
            Cause::UnknownEnd => write!(f, ": only a copy or an old folder has the earlier ones"),
            Cause::Torn => write!(f, ": the end of a file is unreadable, as after a power cut"),
            Cause::Unnumbered { is_damaged: true } => write!(f, ": a file of version 0.3.0 is damaged"),
            Cause::Unnumbered { .. } => {
                write!(f, ": they are of version 0.3.0, and have no numbers or checksums")
            }
            Cause::Departed { .. } => write!(f, ": any further ones are in audit/ in its folder"),
        }
    }
}

impl AuditSurvey {
    /// Takes a page of the files of `node`, and gives those of its records that no earlier page had.
    pub fn take(&mut self, node: NodeId, page: AuditPage) -> Vec<AuditRecord> {
        let AuditPage { begins, mut records, offsets, parts, holdings, next: _ } = page;
        if let Some(Holdings { starts, tip, is_failing, kept_since, copies: _ }) = holdings {
            self.nodes.entry(node).or_default().state = Some(State { tip, is_failing, kept_since });
            for (started, files) in starts {
                let known = &mut self.nodes.entry(started).or_default().files;
                files.into_iter().for_each(|file| known.entry(file).or_default().is_known_to_voters = true);
            }
        }
        let survey = self.nodes.entry(node).or_default();
        survey.begins = survey.begins.take().into_iter().chain([begins]).min();
        if let Some(file) = parts.last().and_then(|part| survey.files.get(&part.file)) {
            let is_new = |(record, offset): &(AuditRecord, u64)| match record.number {
                Some(number) => !file.numbered.has(number),
                None => !file.unnumbered.has(*offset),
            };
            records = records.into_iter().zip(offsets).filter(is_new).map(|(record, _)| record).collect();
        }
        for part in parts {
            for (_, mark) in &part.marks {
                if let Event::Begin { follows: Some(end) } = mark.event
                    && end.file != part.file
                {
                    survey.files.entry(end.file).or_default().ends.push(end);
                }
            }
            let file = survey.files.entry(part.file).or_default();
            part.numbered.into_iter().for_each(|it| file.numbered.add(it));
            part.unnumbered.into_iter().for_each(|it| file.unnumbered.add(it));
            file.marks.extend(part.marks);
            file.exists = true;
            file.is_held |= !part.is_empty;
            file.is_damaged |= part.is_damaged;
        }
        records
    }

    /// The member whose records begin last, and when.
    pub fn complete_since(&self, members: &[NodeId]) -> Option<(NodeId, &str)> {
        let begins =
            members.iter().filter_map(|node| Some((*node, self.nodes.get(node)?.begins.as_deref()?)));
        begins.max_by_key(|(_, time)| *time)
    }

    /// Those that reach into the time from `since` on. Call it once all pages have been taken.
    pub fn gaps(&self, cluster: &AuditNodes, since: &str) -> Vec<AuditGap> {
        let kept_since =
            self.nodes.values().filter_map(|it| Some(it.state.as_ref()?.kept_since.as_str())).min();
        let (mut gaps, unknown) = (Vec::new(), NodeSurvey::default());
        for &node in BTreeSet::from_iter(self.nodes.keys().chain(&cluster.retired)) {
            let survey = self.nodes.get(&node).unwrap_or(&unknown);
            let since = since
                .max(survey.state.as_ref().map(|it| it.kept_since.as_str()).or(kept_since).unwrap_or(""));
            let mut found = survey.gaps();
            if !cluster.members.contains(&node) {
                found.retain(|(_, until, cause)| until.is_some() || *cause != Cause::UnknownEnd);
                let last = survey.files.values().filter_map(FileSurvey::last_time).max().map(Into::into);
                found.push((last, None, Cause::Departed { is_retired: cluster.retired.contains(&node) }));
            }
            found.retain(|(_, until, _)| until.as_deref().is_none_or(|until| until >= since));
            gaps.extend(found.into_iter().map(|(from, until, cause)| AuditGap { node, from, until, cause }));
        }
        gaps
    }
}

/// The times from and until which a gap lasts, and its cause.
type Found = (Option<String>, Option<String>, Cause);

impl NodeSurvey {
    fn gaps(&self) -> Vec<Found> {
        let marks = self.files.values().flat_map(|file| file.marks.values());
        let mended = BTreeSet::from_iter(marks.filter_map(|mark| match mark.event {
            Event::Outage { file } => Some(file),
            _ => None,
        }));
        let tip = self.state.as_ref().and_then(|state| state.tip);
        // These were begun while the list was being made. A name alone does not show that, since a clock may have been ahead.
        let mut beyond_tip = BTreeSet::new();
        for (&name, file) in &self.files {
            let is_recent =
                |earlier| tip.is_some_and(|tip| tip.file == earlier) || beyond_tip.contains(&earlier);
            let follows_recent = |mark: &Mark| matches!(mark.event, Event::Begin { follows: Some(end) } if is_recent(end.file));
            if file.marks.get(&0).is_some_and(follows_recent) {
                beyond_tip.insert(name);
            }
        }
        // Files before the first that exists have expired, or else the list says since when it is complete. And a crash may
        // leave an empty one of which nobody has heard.
        let files = Vec::from_iter(
            (self.files.iter().skip_while(|(_, file)| !file.exists))
                .filter(|(name, file)| file.is_held || !mended.contains(name))
                .filter(|(_, file)| file.is_held || file.is_known_to_voters || !file.ends.is_empty())
                .filter(|(name, _)| !beyond_tip.contains(name)),
        );
        let mut found = Vec::new();
        for (position, &(&name, file)) in files.iter().enumerate() {
            let until = files.get(position + 1).map(|(next, _)| text_of_micros(**next));
            file.find_gaps(name, tip.filter(|tip| tip.file == name), until, &mut found);
        }
        if self.state.as_ref().is_some_and(|state| state.is_failing) {
            found.push((
                files.iter().rev().find_map(|(_, file)| file.last_time()).map(Into::into),
                None,
                Cause::Failing,
            ));
        }
        // One line is enough for all the files of an earlier version that follow each other.
        found.dedup_by(|later, earlier| {
            let is_same = later.2 == earlier.2 && matches!(later.2, Cause::Unnumbered { is_damaged: false });
            if is_same {
                earlier.1 = later.1.take();
            }
            is_same
        });
        found
    }
}

impl FileSurvey {
    fn last_time(&self) -> Option<&str> {
        [&self.numbered, &self.unnumbered].iter().filter_map(|it| Some(it.0.last()?.last_time.as_str())).max()
    }

    /// `until` is when the next file was begun.
    fn find_gaps(&self, name: FileName, tip: Option<Tip>, until: Option<String>, found: &mut Vec<Found>) {
        let (mut from, mut lines) = (text_of_micros(name), 0);
        if let Some(first) = self.unnumbered.0.first() {
            let cause = Cause::Unnumbered { is_damaged: self.is_damaged };
            found.push((Some(first.first_time.clone().min(from.clone())), until.clone(), cause));
        }
        for stretch in &self.numbered.0 {
            if stretch.places.start > lines {
                found.push((
                    Some(from),
                    Some(stretch.first_time.clone()),
                    Cause::Lines(stretch.places.start - lines),
                ));
            }
            (from, lines) = (stretch.last_time.clone(), stretch.places.end);
        }
        let mut outage = None;
        for (number, mark) in &self.marks {
            let time = Some(mark.time.clone());
            match mark.event {
                Event::Off => {
                    let restart = self
                        .marks
                        .range(number + 1..)
                        .find(|(_, it)| matches!(it.event, Event::Begin { .. }));
                    found.push((time, restart.map(|(_, it)| it.time.clone()).or(until.clone()), Cause::Off));
                }
                Event::Outage { .. } => outage = time,
                Event::Lost { count } => found.push((outage.take(), time, Cause::Dropped(count))),
                Event::Begin { follows: Some(end) } if end.file == name && end.is_torn => {
                    found.push((None, time, Cause::Torn));
                }
                Event::Begin { .. } | Event::Stop => {}
            }
        }
        let end = self.ends.iter().max_by_key(|end| (end.lines, !end.is_torn));
        let last = self.marks.last_key_value().filter(|(number, _)| **number + 1 == lines);
        let has_stopped = last.is_some_and(|(_, mark)| matches!(mark.event, Event::Stop | Event::Off));
        let cause = match (tip.map(|tip| tip.lines).or(end.map(|end| end.lines)), end) {
            (Some(due), _) if due > lines => Cause::Lines(due - lines),
            _ if tip.is_some() || has_stopped => return,
            (_, Some(end)) if end.lines == lines && end.is_torn => Cause::Torn,
            (_, Some(end)) if end.lines == lines => return,
            _ if !self.is_held => Cause::File,
            _ if lines == 0 && !self.unnumbered.0.is_empty() => return,
            _ => Cause::UnknownEnd,
        };
        found.push((Some(from), until, cause));
    }
}
