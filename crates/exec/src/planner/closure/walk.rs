//! A short walk from a few nodes, such as up or down a class hierarchy.
//!
//! The coordinator guesses from its [hints](super::hints) which nodes the walk will reach, and reads the edges of all
//! of them in one stage, at the query's snapshot. It then walks over what it has read. If that leads to a node whose
//! edges it did not ask for, it goes round again. Everything here is bounded, and a walk that turns out to be long is
//! left to the shards. If the copy is known to be [exact](super::exact), the walk needs no stage at all.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Id, Result};
use hexad_plan::{Slot, VarSet};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Path;
use super::hints::Hierarchy;
use crate::budget::Grant;
use crate::dispatch::Start;
use crate::graph::Meter;
use crate::physical::{Op, Route};
use crate::planner::{Fragment, Planner, RequiredProperties};
use crate::rows::{Batch, Buffer};

/// The most edges that it reads, and the most ids in the rows that it gives.
const EDGES_MAX: f64 = 32_768.0;
/// The most edges that it follows in an exact copy from one node, which takes some milliseconds.
const FAR_EDGES_MAX: usize = 256 << 10;
/// What it then holds for each id of its rows.
const FAR_ID_BYTES: usize = 32;
const ROUNDS_MAX: usize = 32;
/// A walk of so many rounds that ends at so few nodes would gain from a copy of the [top](super::top).
const DEEP_ROUNDS_MIN: usize = 3;
const ROOTS_MAX: usize = 16;
/// What the coordinator holds for each node or edge of a walk, at most.
const ITEM_BYTES: usize = 128;
/// Rows that are kept here are copied into every branch that uses them, so more ids than this go to the shards.
const UNPLACED_IDS_MAX: f64 = 4_096.0;
/// A task may return this many rows, however small its equal share of a limit is.
const TASK_ROWS_MIN: usize = 2_048;

/// The edges that have been read at the query's snapshot.
struct Explored {
    /// Every node whose edges have been read, with their place in `targets`.
    nodes: FxHashMap<Id, Range<usize>>,
    targets: Vec<Id>,
    /// The most nodes, edges, or ids of the result.
    limit: usize,
    grant: Grant,
}

impl Explored {
    fn neighbours(&self, node: Id) -> &[Id] {
        self.nodes.get(&node).map_or(&[], |range| &self.targets[range.clone()])
    }

    /// The nodes that have no edge, sorted, if they are as few as at the end of a walk upwards.
    fn roots(&self) -> Option<Vec<Id>> {
        let roots = self.nodes.iter().filter(|(_, edges)| edges.is_empty()).map(|(node, _)| *node);
        let mut roots = Vec::from_iter(roots.take(ROOTS_MAX + 1));
        roots.sort_unstable();
        (1..=ROOTS_MAX).contains(&roots.len()).then_some(roots)
    }

    /// Whether it may hold `more` nodes or edges.
    fn make_room(&mut self, more: usize) -> bool {
        let items = self.nodes.len().max(self.targets.len()) + more;
        items <= self.limit && self.grant.try_reserve_spillable(items * ITEM_BYTES)
    }

    /// `frontier`, and the unexplored nodes that `hierarchy` says it leads to. `None` if they are too many.
    fn guess(&mut self, mut frontier: Vec<Id>, hierarchy: Option<&Hierarchy>) -> Option<Vec<Id>> {
        if let Some(hierarchy) = hierarchy {
            let reached = hierarchy.edges.reached_from(&frontier, self.limit)?;
            let unexplored: Vec<Id> = reached.filter(|node| !self.nodes.contains_key(node)).collect();
            frontier.extend(unexplored);
        }
        self.make_room(frontier.len()).then_some(frontier)
    }

    /// The nodes at the end of one step or more from `origins`, or of just one step, each once.
    fn reached_from(&self, origins: &[Id], many_steps: bool) -> Vec<Id> {
        let (mut reached, mut seen, mut next) = (Vec::new(), FxHashSet::default(), 0);
        let mut follow = |node: Id, reached: &mut Vec<Id>| {
            reached.extend(self.neighbours(node).iter().filter(|&&neighbour| seen.insert(neighbour)));
        };
        origins.iter().for_each(|&origin| follow(origin, &mut reached));
        while let Some(&node) = reached.get(next).filter(|_| many_steps) {
            follow(node, &mut reached);
            next += 1;
        }
        reached
    }
}

impl Planner<'_> {
    /// The join of `input`, which binds the path's start, with the path. `None` if that is too much for a walk, or
    /// the input has more than `rows_max` rows.
    pub(super) async fn walk(
        &mut self,
        input: &Fragment,
        path: &Path<'_>,
        required: &RequiredProperties,
        rows_max: f64,
    ) -> Result<Option<Fragment>> {
        if !path.has_fixed_edges() {
            return Ok(None);
        }
        let Slot::Var(start) = path.start else {
            let Slot::Const(constant) = path.start else { unreachable!("it is no variable") };
            let Some(paths) = self.walk_from(Batch::blank(1), &[self.constants[constant]], path).await?
            else {
                return Ok(None);
            };
            return self.join_fragments(input.clone(), paths, required).await.map(Some);
        };
        let rows_max = self.tuned(rows_max).min(EDGES_MAX);
        let needed = required.and(&path.end.var().into_iter().chain([start]).collect());
        if input.rows > rows_max || !input.can_run_twice() {
            return Ok(None);
        }
        let Some(buffer) = self.collect_if_few(input.clone(), &needed, rows_max as usize).await? else {
            return Ok(None);
        };
        let mut rows = Batch::default();
        for batch in buffer.read() {
            rows.append(batch?);
        }
        let origins = rows.column(start).into_owned();
        self.walk_from(if path.origin.is_some() { rows } else { Batch::blank(1) }, &origins, path).await
    }

    /// Joins each of `rows` with the paths from its own one of `origins`, or the only row with those from all of them.
    async fn walk_from(&mut self, rows: Batch, origins: &[Id], path: &Path<'_>) -> Result<Option<Fragment>> {
        let Some(mut explored) = self.explore(origins, path).await? else {
            return self.walk_far(rows, origins, path).await;
        };
        let mut outsiders = FxHashSet::default();
        if path.checks_origins {
            outsiders.extend(origins.iter().filter(|&&origin| explored.neighbours(origin).is_empty()));
            self.remove_graph_nodes(&mut outsiders, path).await?;
        }

        let (mut owners, mut ends, mut meter) = (Vec::new(), Vec::new(), Meter::new(self.site));
        let (width, explored_edges) = (rows.columns.len() + 1, explored.targets.len());
        let origins_per_row = if path.origin.is_some() { 1 } else { origins.len().max(1) };
        for (row, origins) in origins.chunks(origins_per_row).enumerate() {
            let mut reached = explored.reached_from(origins, path.many_steps);
            meter
                .charge(8 * reached.iter().map(|&node| 1 + explored.neighbours(node).len()).sum::<usize>())
                .await?;
            if path.closure.zero_steps {
                let mut unreached: FxHashSet<Id> =
                    origins.iter().copied().filter(|origin| !outsiders.contains(origin)).collect();
                reached.iter().for_each(|node| _ = unreached.remove(node));
                reached.extend(unreached);
            }
            if let Slot::Const(constant) = path.end {
                reached.retain(|&node| node == self.constants[constant]);
            }
            ends.append(&mut reached);
            owners.resize(ends.len(), row as u32);
            if !explored.make_room((ends.len() * width).saturating_sub(explored_edges)) {
                return Ok(None);
            }
        }
        self.place_walked(rows.take(&owners).bind(path.end.var().map(|var| (var, ends))), path)
            .await
            .map(Some)
    }

    /// As [`Self::walk_from`] for one row, over an exact copy. That needs only a bit and an id for each node, so it can go further.
    async fn walk_far(&mut self, row: Batch, origins: &[Id], path: &Path<'_>) -> Result<Option<Fragment>> {
        let ([origin], Some(end)) = (origins, path.end.var()) else { return Ok(None) };
        if !path.many_steps || path.cap.is_some() {
            return Ok(None);
        }
        let Some(hierarchy) = self.hierarchy(path, false).await? else { return Ok(None) };
        let Some(validity) = hierarchy.validity.as_ref().filter(|_| hierarchy.is_whole()) else {
            return Ok(None);
        };
        let (mut grant, row_bytes) = (self.site.grant(), FAR_ID_BYTES * (row.columns.len() + 1));
        let mut starts = Vec::from_iter(hierarchy.edges.neighbours(*origin));
        // Without neighbours it may not be a node of the graph, and a short walk finds that out.
        if starts.is_empty()
            || !grant.try_reserve_spillable(hierarchy.edges.nodes().min(FAR_EDGES_MAX) * row_bytes)
            || !self.is_exact(validity, path).await
        {
            return Ok(None);
        }
        starts.extend(path.closure.zero_steps.then_some(*origin));
        starts.sort_unstable();
        starts.dedup();
        let Some(reached) = hierarchy.edges.reached_from(&starts, FAR_EDGES_MAX) else { return Ok(None) };
        let ends = Vec::from_iter(starts.iter().copied().chain(reached));
        self.site.pace(ends.len()).await?;
        self.place_walked(row.take(&vec![0; ends.len()]).bind([(end, ends)]), path).await.map(Some)
    }

    /// Leaves the rows that a walk has `joined` here, or sends them to the shards if they are many.
    async fn place_walked(&mut self, joined: Batch, path: &Path<'_>) -> Result<Fragment> {
        if joined.is_empty() {
            return Ok(Fragment::empty());
        }
        let is_large = (joined.len * joined.columns.len()) as f64 > self.tuned(UNPLACED_IDS_MAX);
        let joined = Fragment::of(joined);
        match path.end.var() {
            Some(var) if is_large => self.run(joined, Route::Home { var, count_hubs: true }).await,
            _ => Ok(joined),
        }
    }

    /// Reads the edges of every node that `origins` reach, unless they are too many.
    async fn explore(&mut self, origins: &[Id], path: &Path<'_>) -> Result<Option<Explored>> {
        let (limit, grant) = (self.tuned(EDGES_MAX).min(EDGES_MAX) as usize, self.site.grant());
        let mut explored = Explored { nodes: FxHashMap::default(), targets: Vec::new(), limit, grant };
        let mut frontier = origins.to_vec();
        frontier.sort_unstable();
        frontier.dedup();
        for round in 0..=ROUNDS_MAX {
            if frontier.is_empty() {
                if round >= DEEP_ROUNDS_MIN
                    && let Some(roots) = explored.roots()
                {
                    Box::pin(self.review_top(path, roots)).await?;
                }
                return Ok(Some(explored));
            }
            let hierarchy = if path.many_steps { self.hierarchy(path, round > 0).await? } else { None };
            let Some(mut nodes) = explored.guess(frontier, hierarchy.as_deref()) else { break };
            self.site.pace(nodes.len()).await?;

            if let Some(hierarchy @ Hierarchy { validity: Some(validity), .. }) = hierarchy.as_deref()
                && nodes.iter().any(|&node| hierarchy.covers(node))
                && self.is_exact(validity, path).await
            {
                let edges = nodes.iter().map(|&node| hierarchy.edges.neighbours(node).count()).sum();
                if !explored.make_room(edges) {
                    break;
                }
                for node in nodes.extract_if(.., |node| hierarchy.covers(*node)) {
                    let start = explored.targets.len();
                    explored.targets.extend(hierarchy.edges.neighbours(node));
                    explored.nodes.insert(node, start..explored.targets.len());
                }
                if nodes.is_empty() {
                    return Ok(Some(explored));
                }
            }
            let asked = Fragment::of(Batch::blank(nodes.len()).bind([(path.from, nodes.clone())]));
            let edges = self.step(asked, path, path.edge()).await?;
            let room = explored.limit.saturating_sub(explored.targets.len());
            let Some(buffer) = self.collect_if_few(edges, &path.edge(), room).await? else { break };
            if !explored.make_room(buffer.rows) {
                break;
            }
            let mut edges = Vec::with_capacity(buffer.rows);
            for batch in buffer.read() {
                let batch = batch?;
                edges.extend(
                    batch.column(path.from).iter().copied().zip(batch.column(path.to).iter().copied()),
                );
            }
            edges.sort_unstable_by_key(|&(from, _)| from);
            explored.nodes.extend(nodes.into_iter().map(|node| (node, 0..0)));
            for edges in edges.chunk_by(|a, b| a.0 == b.0) {
                let start = explored.targets.len();
                explored.targets.extend(edges.iter().map(|&(_, to)| to));
                explored.nodes.insert(edges[0].0, start..explored.targets.len());
            }
            self.site.pace(edges.len()).await?;

            // A node that was guessed wrongly is not reached, so its neighbours are not followed.
            frontier = if path.many_steps { explored.reached_from(origins, true) } else { Vec::new() };
            frontier.retain(|node| !explored.nodes.contains_key(node));
        }
        Ok(None)
    }

    /// Leaves in `terms` only those that are neither a subject nor an object in the path's graph.
    async fn remove_graph_nodes(&mut self, terms: &mut FxHashSet<Id>, path: &Path<'_>) -> Result<()> {
        if terms.is_empty() {
            return Ok(());
        }
        let asked =
            Fragment::of(Batch::blank(terms.len()).bind([(path.from, terms.iter().copied().collect())]));
        let found = self.graph_nodes(asked, path.from, path.closure).await?;
        let found = found.trim(&RequiredProperties::set_of(VarSet::of(path.from)));
        for batch in self.collect(found).await?.read() {
            batch?.column(path.from).iter().for_each(|node| _ = terms.remove(node));
        }
        Ok(())
    }

    /// Brings a fragment's rows here, unless they are more than `rows_max`. Finding that out ships few more than that.
    pub(super) async fn collect_if_few(
        &mut self,
        fragment: Fragment,
        required: &RequiredProperties,
        rows_max: usize,
    ) -> Result<Option<Arc<Buffer>>> {
        if let ([branch], false) = (&fragment.branches[..], fragment.has_work())
            && let Start::Unplaced(batch) = &branch.start
        {
            let mut buffer = self.site.buffer();
            buffer.push(batch.clone())?;
            return Ok((buffer.rows <= rows_max).then(|| Arc::new(buffer)));
        }
        let limit_among = |tasks: usize| (2 * rows_max / tasks.max(1)).max(TASK_ROWS_MIN).min(rows_max);
        let mut task_rows_max = limit_among(fragment.shards(self.near_shard).len());
        let mut next = Some(fragment.project(required));
        while let Some(fragment) = next {
            next = self.layout.needs_census().then(|| fragment.clone());
            // Rows that are cut off here are not missing from the answer, because none of these is then used.
            let was_truncated = std::mem::take(&mut self.truncated);
            let buffer = self.collect(fragment.then(Op::Truncate(task_rows_max as u64))).await?;
            if !std::mem::replace(&mut self.truncated, was_truncated) {
                return Ok((buffer.rows <= rows_max).then_some(buffer));
            }
            // With bands, a few of the tasks may have all the rows. No more than these can have been cut off.
            let raised = limit_among(buffer.rows / task_rows_max.max(1));
            if buffer.rows > rows_max || raised <= task_rows_max {
                break;
            }
            task_rows_max = raised;
        }
        Ok(None)
    }
}
