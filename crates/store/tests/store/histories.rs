//! Random histories of everything that can happen to a store, checked against sets.
//!
//! `HEXAD_STORE_SEEDS=5000 cargo test --release -p hexad-store histories` runs more of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_model::{
    Bands, Commit, Format, GraphTarget, Id, Layout, Order, Placement, Quad, Shard, ShardChanges, ShardId,
    Side, Term, TermParts, Timeline,
};
use hexad_runtime::sim::{self, World};
use hexad_runtime::{Env, Pool};
use hexad_store::{
    Cache, DamagedStore, ExtractedFiles, Extraction, IsUpper, Separation, ShardStore, Snapshot, Unreadable,
    diff,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{
    Quads, WHOLE, check_classes, check_counts, check_each_graph, check_graphs, check_order, check_page,
    check_subjects, check_terms, id_for, numbered_commit, scan, stage, tiny_pieces,
};

const STEPS: usize = 70;

struct History {
    world: World,
    env: Env,
    store: ShardStore,
    random: StdRng,
    /// How many values each column draws from. Small numbers make the same quads come and go.
    spreads: [u64; 4],
    batch_max: usize,
    states: BTreeMap<Commit, Quads>,
    terms: BTreeMap<Term, (Id, Commit)>,
    next_counter: u64,
    held: Vec<(Snapshot, Quads)>,
    /// Whether each bulk load replaces a graph.
    replaces_graphs: bool,
    /// Whether bulk loads are adopted in memory, as on a disk that is full.
    adopts_in_memory: bool,
    /// Set if it keeps past snapshots.
    layout: Option<Layout>,
    checked_bitmaps: usize,
}

fn open(world: &World, memory_bytes: usize) -> (Env, hexad_model::Result<ShardStore>) {
    let env = world.start_with_memory(1, memory_bytes);
    let store = ShardStore::open(&env, "shard", WHOLE, &tiny_pieces(&env).scrambling(true));
    (env, store)
}

impl History {
    fn new(world: World, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (env, store) = open(&world, [1 << 20, 8 << 20, 256 << 20][random.random_range(0..3)]);
        let mut spread = |choices: &[u64]| choices[random.random_range(0..choices.len())];
        let spreads =
            [spread(&[1, 6, 3000]), spread(&[1, 4]), spread(&[2, 40, 3000]), spread(&[1, 1, 3, 2000])];
        let batch_max = spread(&[4, 60, 1500]) as usize;
        let states = BTreeMap::from([(0, Quads::default())]);
        let (store, terms, held) = (store.unwrap(), BTreeMap::new(), Vec::new());
        Self {
            world,
            env,
            store,
            random,
            spreads,
            batch_max,
            states,
            terms,
            next_counter: 0,
            held,
            replaces_graphs: false,
            adopts_in_memory: false,
            layout: None,
            checked_bitmaps: 0,
        }
    }

    fn state(&self, at: Commit) -> Quads {
        self.states.range(..=at).next_back().unwrap().1.clone()
    }

    fn terms(&self, keep: impl Fn(Id) -> bool) -> BTreeMap<Term, Id> {
        self.terms.iter().map(|(term, (id, _))| (term.clone(), *id)).filter(|(_, id)| keep(*id)).collect()
    }

    fn quad(&mut self) -> (Side, Quad) {
        let [s, p, o, g] = self.spreads.map(|spread| self.random.random_range(0..spread));
        let object = Id::from_parts([1, 3, 8][o as usize % 3], o * 977);
        let quad = Quad {
            subject: Id::from_parts(1, s),
            predicate: Id::from_parts(1, p << 20),
            object,
            graph: Id(g),
        };
        (Side::BOTH[self.random.random_range(0..2)], quad)
    }

    fn changes(&mut self) -> ShardChanges {
        let mut changes = ShardChanges::default();
        if self.random.random_bool(0.12) {
            let one = GraphTarget::One(self.quad().1.graph);
            changes
                .clears
                .push([one, one, GraphTarget::Named, GraphTarget::All][self.random.random_range(0..4)]);
        }
        let share = [0.0, 0.0, 0.05, 0.9][self.random.random_range(0..4)];
        for (side, quads) in Side::BOTH.into_iter().zip(self.state(Commit::MAX).0) {
            changes
                .deletes
                .extend(quads.into_iter().filter(|_| self.random.random_bool(share)).map(|q| (side, q)));
        }
        changes.deletes.push(self.quad());
        changes.inserts = (0..self.random.random_range(0..self.batch_max)).map(|_| self.quad()).collect();
        changes
    }

    /// Some are known already, and get a second id.
    fn draw_terms(&mut self) -> Vec<(Id, Term)> {
        let draw = |_| {
            let text = format!("é{}", self.random.random_range(0..self.batch_max * 20));
            let long = text.repeat(self.random.random_range(0..3usize).pow(10));
            let parts = [TermParts::Iri(&text), TermParts::Blank(&text), TermParts::Simple(&long)];
            let term = Term::new(parts[self.random.random_range(0..3)]);
            self.next_counter += 1;
            (term.clone(), id_for(&term, self.next_counter))
        };
        let terms: BTreeMap<_, _> = (0..self.batch_max / 8 + 1).map(draw).collect();
        terms.into_iter().map(|(term, id)| (id, term)).collect()
    }

    /// Makes up the changes of `commit`, and enters them in the model.
    fn draw_commit(&mut self, commit: Commit, is_bulk: bool) -> (ShardChanges, Vec<(Id, Term)>) {
        let (mut changes, mut terms) = (self.changes(), self.draw_terms());
        let cleared_graph = (is_bulk && self.replaces_graphs).then(|| GraphTarget::One(self.quad().1.graph));
        if is_bulk {
            let clears = Vec::from_iter(cleared_graph);
            changes = ShardChanges { clears, inserts: changes.inserts, ..ShardChanges::default() };
        } else {
            terms.retain(|(_, term)| !self.terms.contains_key(term));
            changes.term_ids = terms.iter().map(|(id, _)| *id).collect();
            changes.terms = terms.iter().map(|(_, term)| term.as_ref()).collect();
        }
        let mut state = self.state(commit);
        state.apply(&changes);
        self.states.insert(commit, state);
        for (id, term) in &terms {
            self.terms.entry(term.clone()).or_insert((*id, commit));
        }
        (changes, terms)
    }

    /// Returns whether the store took the commits in one go.
    fn commit_together(&mut self) -> bool {
        let (first, count) = (self.store.applied() + 1, self.random.random_range(2..6));
        let drawn = Vec::from_iter((first..first + count).map(|commit| self.draw_commit(commit, false).0));
        let commits = Vec::from_iter((first..).zip(&drawn));
        self.store.try_apply_together(&commits);
        let applied_count = self.store.applied() + 1 - first;
        assert!(applied_count == 0 || applied_count == count);
        commits.iter().for_each(|(commit, changes)| self.store.apply(*commit, changes).unwrap());
        applied_count > 0
    }

    /// Errors are left to the caller, which crashes the store if it has armed a fault.
    fn commit(&mut self, is_bulk: bool) -> hexad_model::Result<()> {
        let commit = self.store.applied() + self.random.random_range(1..3);
        let (changes, terms) = self.draw_commit(commit, is_bulk);
        if !is_bulk {
            return self.store.apply(commit, &changes);
        }
        let cleared_graph = changes.clears.first().copied();
        let mut quads = Quads::default();
        quads.apply(&changes);
        let files = stage(&self.env, &quads, &terms);
        if self.adopts_in_memory && self.random.random_bool(0.8) {
            return self.adopt_in_memory(commit, &files, cleared_graph);
        }
        if self.random.random_bool(0.3) {
            self.world.disk(1).stop_process_after(self.random.random_range(0..40));
            self.store.adopt(commit, &files, cleared_graph).ok();
            self.restart();
            return Ok(());
        }
        self.store.adopt(commit, &files, cleared_graph)?;
        assert_eq!(self.store.durable(), commit);
        files.iter().try_for_each(|file| self.env.disk.remove(file))
    }

    /// First an ordinary adoption fails, at one of its steps.
    fn adopt_in_memory(
        &mut self,
        commit: Commit,
        files: &[String],
        cleared_graph: Option<GraphTarget>,
    ) -> hexad_model::Result<()> {
        // The files must stay until a flush, and the next load would take their names.
        let kept = Vec::from_iter(files.iter().map(|file| format!("{file}-{}", self.next_counter)));
        files.iter().zip(&kept).try_for_each(|(file, kept)| self.env.disk.rename(file, kept))?;
        let disk = self.world.disk(1);
        if self.random.random() {
            disk.set_capacity(Some(disk.used_bytes() + self.random.random_range(0..20_000)));
        } else {
            disk.fail_syncs(true);
        }
        if self.store.adopt(commit, &kept, cleared_graph).is_err() {
            self.store.adopt_in_memory(commit, &kept, cleared_graph)?;
            assert!(self.store.durable() < commit && self.store.has_unlisted_runs());
        }
        disk.set_capacity(None);
        disk.fail_syncs(false);
        Ok(())
    }

    /// The log would replay the lost commits. Here they are forgotten, and others take their numbers.
    fn restart(&mut self) {
        let durable = self.store.durable();
        self.held.clear();
        if self.random.random() {
            self.world.crash(1)
        } else {
            self.world.kill(1)
        }
        let (env, store) = open(&self.world, self.env.memory.budget());
        env.disk.format().raise(self.env.disk.format().get());
        (self.env, self.store) = (env, store.unwrap());
        assert!(self.store.applied() >= durable);
        let applied = self.store.applied();
        self.states.retain(|commit, _| *commit <= applied);
        self.terms.retain(|_, (_, commit)| *commit <= applied);
        self.store.verify().unwrap();
    }

    fn tags(&self) -> Vec<Commit> {
        self.layout.iter().flat_map(|layout| layout.timeline.tags().values().copied()).collect()
    }

    /// Adds or deletes a tag, and may raise the floor.
    fn change_timeline(&mut self) {
        let Some(layout) = &mut self.layout else { return };
        let (timeline, durable) = (Arc::make_mut(&mut layout.timeline), self.store.durable());
        let name = self.random.random_range(0..5).to_string();
        // A restart here gives the numbers after the durable one to other commits.
        let [tagged, floor] = [(); 2].map(|()| self.random.random_range(timeline.floor()..=durable));
        if !timeline.delete_tag(&name) || self.random.random() {
            timeline.add_tag(&name, tagged).unwrap();
        }
        timeline.age(if self.random.random() { floor } else { durable }, 0, 0);
        layout.version += 1;
    }

    fn any_commit(&mut self) -> Commit {
        let mut kept = self.tags();
        kept.extend(self.layout.as_ref().map(|layout| layout.timeline.floor()));
        if !kept.is_empty() && self.random.random_bool(0.7) {
            return kept[self.random.random_range(0..kept.len())];
        }
        self.random.random_range(self.store.horizon()..=self.store.applied())
    }

    fn check(&mut self, snapshot: &Snapshot, quads: &Quads) {
        // Those of loads and of reopened stores, perhaps in the middle of a merge.
        let mut pass = self.store.refilter();
        while snapshot.at().is_multiple_of(3) && !pass.is_done() {
            self.store.refilter_step(&mut pass).unwrap();
        }
        let order = Order::ALL[self.random.random_range(0..6)];
        check_order(snapshot, quads, order, &mut self.random);
        check_each_graph(snapshot, quads, order);
        check_graphs(snapshot, quads);
        self.checked_bitmaps += check_classes(snapshot, quads);
        // With draws of its own, so that a seed's history does not depend on it.
        let random = &mut StdRng::seed_from_u64(self.random.clone().random());
        check_counts(snapshot, quads, random);
        check_subjects(snapshot, quads, random);
        if random.random_bool(0.2) {
            self.store.update_counts().unwrap();
            self.store.review_derived().unwrap();
        }
        check_page(snapshot, quads, &mut self.random);
    }

    /// Reads what differs between two snapshots, in pages.
    fn check_diff(&mut self) {
        let mut commits = [(); 2].map(|()| self.any_commit());
        commits.sort_unstable();
        let [latest, old, new] =
            [self.store.applied(), commits[0], commits[1]].map(|at| self.store.snapshot(at).unwrap());
        let [before, after] = commits.map(|at| self.state(at).0[Side::Subject as usize].clone());
        let (mut start, mut found, page_changes) =
            (None, Vec::new(), [7, 500][self.random.random_range(0..2)]);
        loop {
            let page = diff(Some(&old), &new, &latest, &[], start, page_changes).unwrap();
            found.extend(page.changes);
            start = page.next;
            if start.is_none() {
                break;
            }
        }
        let expected = before.symmetric_difference(&after).map(|quad| (*quad, after.contains(quad)));
        assert!(found.iter().map(|it| (it.quad, it.is_insert)).eq(expected), "{commits:?}");
        for change in
            found.iter().filter(|it| it.overwritten_by.is_none() && commits[1] >= self.store.horizon())
        {
            let mut later = self.states.range(commits[1]..=latest.at());
            assert!(
                later.all(|(_, it)| it.0[Side::Subject as usize].contains(&change.quad) == change.is_insert)
            );
        }
    }

    fn check_copy(&mut self) {
        let checkpoint = self.store.checkpoint();
        self.store.flush().unwrap();
        while self.store.compact_step().unwrap() {}
        self.env.disk.remove_dir("copy").unwrap();
        self.env.disk.create_dir("copy").unwrap();
        for (name, len) in checkpoint.files() {
            let halves =
                [0, len / 2 + 1].map(|at| checkpoint.read_at(&name, at, len as usize / 2 + 1).unwrap());
            self.env.disk.write_atomically(format!("copy/{name}"), &halves.concat()).unwrap();
        }
        let copy = ShardStore::open(&self.env, "copy", WHOLE, &Cache::new(&self.env.memory)).unwrap();
        assert_eq!(copy.applied(), checkpoint.commit());
        let at = self.random.random_range(copy.horizon()..=copy.applied());
        self.check(&copy.snapshot(at).unwrap(), &self.state(at));
    }

    fn check_split(&mut self) {
        let (child, at) = (ShardId { start: 1000, end: 3000 }, self.store.applied());
        let keep = |side, quad: Quad| (side == Side::Subject) == quad.object.0.is_multiple_of(2);
        self.store.derive("child", child, at, keep).unwrap();
        let store = ShardStore::open(&self.env, "child", child, &Cache::new(&self.env.memory)).unwrap();
        let at = if self.layout.is_some() { self.any_commit() } else { at };
        let mut quads = self.state(at);
        Side::BOTH.into_iter().for_each(|side| quads.0[side as usize].retain(|quad| keep(side, *quad)));
        let snapshot = store.snapshot(at).unwrap();
        self.check(&snapshot, &quads);
        check_terms(&snapshot, &self.terms(|id| child.contains(id.bucket())));
        let others = self.terms(|id| !child.contains(id.bucket())).keys().map(Term::as_ref).collect();
        assert!(snapshot.ids_of(&others, &Bands::NONE).unwrap().iter().all(Option::is_none));
    }

    /// Makes a new store of a snapshot's files, as a restore does. Returns how many parts there were.
    fn check_extraction(&mut self) -> usize {
        self.store.flush().unwrap();
        let (at, disk) = (self.any_commit(), self.env.disk.clone());
        let piece_bytes = [2_000, 20_000][self.random.random_range(0..2)];
        let extraction = Extraction::new(
            self.store.snapshot(at).unwrap(),
            WHOLE,
            Vec::new(),
            disk.format().get(),
            piece_bytes,
        );
        let lists = [None].into_iter().chain(Order::ALL.map(Some));
        let (mut files, mut parts) = (FilesInMemory(Vec::new()), 0);
        for part in lists.flat_map(|list| extraction.parts(list).unwrap()) {
            extraction.write(part, &mut files).unwrap();
            parts += 1;
        }
        let paths = Vec::from_iter((0..files.0.len()).map(|number| format!("extracted-{number}")));
        paths.iter().zip(&files.0).for_each(|(path, bytes)| disk.write_atomically(path, bytes).unwrap());
        disk.remove_dir("restored").unwrap();
        let store = ShardStore::open(&self.env, "restored", WHOLE, &Cache::new(&self.env.memory)).unwrap();
        store.adopt(1, &paths, None).unwrap();
        assert!(store.stats().runs <= 1);
        let (snapshot, quads) = (store.snapshot(1).unwrap(), self.state(at));
        Order::ALL.into_iter().for_each(|order| check_order(&snapshot, &quads, order, &mut self.random));
        check_terms(&snapshot, &self.terms(|_| true));
        parts
    }

    /// Damages two files, and if the rest still holds everything, goes on with the store that is made from it.
    fn damage_and_repair(&mut self) -> bool {
        self.restart();
        let (disk, cache) = (self.world.disk(1), tiny_pieces(&self.env));
        let files = Vec::from_iter(disk.files().into_iter().filter(|file| file.starts_with("shard/")));
        let victims = [(); 2].map(|()| &files[self.random.random_range(0..files.len())]);
        victims.iter().for_each(|file| _ = disk.corrupt(file));
        let damaged = DamagedStore::inspect(&self.env, "shard", WHOLE, &cache, Unreadable::Fails);
        if damaged.and_then(|damaged| damaged.repair("repaired", &[])).is_err() {
            victims.iter().for_each(|file| disk.undo_corruption(file));
            return false;
        }
        self.env.disk.remove_dir("shard").unwrap();
        self.env.disk.rename("repaired", "shard").unwrap();
        self.env.disk.sync_dir("").unwrap();
        let history = (self.store.horizon(), self.store.durable());
        self.restart();
        assert_eq!((self.store.horizon(), self.store.durable()), history);
        for at in (history.0..=history.1).chain(self.tags()) {
            let (snapshot, quads) = (self.store.snapshot(at).unwrap(), self.state(at));
            for order in Order::ALL {
                assert!(
                    scan(&snapshot, order, 0, &[[Id(0); 3]], 4096).unwrap() == quads.sorted(order),
                    "{at}"
                );
            }
        }
        true
    }

    /// Leaves a merge or a separation half done, and reads everything.
    fn work_on_pieces(&mut self) {
        let is_upper: IsUpper =
            Arc::new(|side, quad| (side == Side::Subject) == quad.object.0.is_multiple_of(2));
        let separates = self.random.random_bool(0.3);
        self.store.flush().unwrap();
        self.store.set_shares_files(separates);
        if self.random.random() {
            self.held.clear();
        }
        for _ in 0..self.random.random_range(0..if separates { 80 } else { 25 }) {
            if !separates || self.random.random_bool(0.1) {
                self.store.compact_step().unwrap();
            } else if self.store.separate_step(&is_upper).unwrap() == Separation::Done {
                break;
            }
        }
        let at = self.any_commit();
        let (snapshot, quads) = (self.store.snapshot(at).unwrap(), self.state(at));
        Order::ALL.into_iter().for_each(|order| check_order(&snapshot, &quads, order, &mut self.random));
        check_terms(&snapshot, &self.terms(|_| true));
        if self.random.random_bool(0.3) {
            self.check_split();
        }
    }

    fn step(&mut self) {
        match self.random.random_range(0..40) {
            0..=15 => self.commit(false).unwrap(),
            16..=17 => self.commit(true).unwrap(),
            18..=22 => self.store.flush().unwrap(),
            23..=24 => _ = self.store.compact_step().unwrap(),
            25..=27 => while self.store.compact_step().unwrap() {},
            28..=31 => {
                let horizon = if self.random.random() { self.any_commit() } else { Commit::MAX };
                self.change_timeline();
                match &self.layout {
                    Some(layout) => self.store.set_horizon_within(horizon, layout),
                    None => self.store.set_horizon(horizon),
                }
            }
            32 => self.store.advance(self.store.applied() + 1),
            33 => self.restart(),
            34..=35 => {
                self.world.disk(1).stop_process_after(self.random.random_range(0..60));
                self.store.flush().ok();
                while self.store.compact_step() == Ok(true) {}
                self.restart();
            }
            36 => self.check_copy(),
            37 => self.check_split(),
            _ => {
                let at = self.any_commit();
                self.held.push((self.store.snapshot(at).unwrap(), self.state(at)));
            }
        }
        let at = self.any_commit();
        let (mut snapshot, mut quads) = (self.store.snapshot(at).unwrap(), self.state(at));
        while self.random.random_bool(0.2) {
            let changes = self.changes();
            snapshot = snapshot.with_overlay(&changes);
            quads.apply(&changes);
        }
        self.check(&snapshot, &quads);
        if self.random.random_bool(0.2) {
            check_terms(&snapshot, &self.terms(|_| true));
            if let Some((snapshot, quads)) = self.held.pop() {
                self.check(&snapshot, &quads);
            }
        }
    }
}

#[test]
fn every_snapshot_of_every_history_is_exact() {
    let seeds = std::env::var("HEXAD_STORE_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let mut bitmaps = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        bitmaps += sim::run(seed, async |world| {
            let mut history = History::new(world, seed);
            (0..STEPS).for_each(|_| history.step());
            history.checked_bitmaps as u64
        });
    }
    assert!(bitmaps > 200 * seeds, "only {bitmaps} bitmaps of classes were checked");
}

struct FilesInMemory(Vec<Vec<u8>>);

impl ExtractedFiles for FilesInMemory {
    type File = Vec<u8>;

    fn create(&mut self, _: Option<Order>) -> hexad_model::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn finish(&mut self, file: Vec<u8>) -> hexad_model::Result<()> {
        self.0.push(file);
        Ok(())
    }
}

#[test]
fn any_snapshot_is_extracted_in_parts_that_make_one_run_with_the_first_ids() {
    let mut most_parts = 0;
    for seed in sim::seeds(8000..8008) {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let mut history = History::new(world, seed);
            history.env.disk.format().raise(Format::V14);
            for _ in 0..3 {
                (0..STEPS / 7).for_each(|_| history.step());
                history.commit(true).unwrap();
                history.work_on_pieces();
                most_parts = most_parts.max(history.check_extraction());
            }
        });
    }
    assert!(most_parts > 21, "{most_parts}");
}

#[test]
fn commits_that_are_applied_together_keep_their_own_snapshots() {
    let mut taken_together = 0;
    for seed in 7000..7016 {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let mut history = History::new(world, seed);
            for _ in 0..STEPS / 4 {
                taken_together += usize::from(history.commit_together());
                history.step();
            }
        });
    }
    assert!(taken_together > 100, "{taken_together}");
}

#[test]
fn a_load_that_replaces_a_graph_is_one_commit_through_crashes_merges_and_splits() {
    for seed in 1000..1012 {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let mut history = History { replaces_graphs: true, ..History::new(world, seed) };
            for step in 0..STEPS / 2 {
                history.step();
                if step % 5 == 0 {
                    history.commit(true).unwrap();
                }
            }
        });
    }
}

#[test]
fn loads_that_are_adopted_in_memory_are_exact_through_crashes_merges_and_splits() {
    for seed in sim::seeds(3000..3012) {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let (replaces_graphs, adopts_in_memory) = (seed % 3 > 0, true);
            let mut history = History { replaces_graphs, adopts_in_memory, ..History::new(world, seed) };
            for step in 0..STEPS / 2 {
                history.step();
                if step % 3 == 0 {
                    history.commit(true).unwrap();
                }
            }
        });
    }
}

#[test]
fn commits_that_find_no_memory_are_exact_through_crashes_and_no_snapshot_keeps_them_in_memory() {
    for seed in sim::seeds(4000..4012) {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let mut history = History { adopts_in_memory: seed % 2 == 0, ..History::new(world, seed) };
            for _ in 0..STEPS / 2 {
                history.step();
                let mut hoard = history.env.memory.empty(Pool::Memtable);
                hoard.force_grow(2 * history.env.memory.limit(Pool::Memtable));
                // The process may end at any of the calls that write the commit.
                history.world.disk(1).stop_process_after(history.random.random_range(0..200));
                let applied = history.store.applied();
                let outcome = history.commit(false);
                assert_eq!(history.store.applied() > applied, outcome.is_ok(), "{outcome:?}");
                assert!(outcome.is_err() || history.store.stats().memtable_bytes == 0);
                let at = history.store.applied();
                if outcome.is_ok() && history.random.random() {
                    history.world.disk(1).stop_process_after(u64::MAX);
                    history.check(&history.store.snapshot(at).unwrap(), &history.state(at));
                } else {
                    history.restart();
                    assert!(history.store.applied() >= at || outcome.is_err());
                }
            }
        });
    }
}

#[test]
fn a_repaired_store_has_every_snapshot_that_the_damaged_one_had() {
    let mut repairs = 0;
    for seed in 2000..2030 {
        println!("seed {seed}");
        repairs += sim::run(seed, async |world| {
            let mut history = History { replaces_graphs: seed % 2 == 0, ..History::new(world, seed) };
            let mut round = || {
                (0..STEPS / 5).for_each(|_| history.step());
                history.store.flush().unwrap();
                usize::from(history.damage_and_repair())
            };
            round() + round() + round() + round()
        });
    }
    assert!(repairs > 60, "only a damaged dictionary stands in the way");
}

#[test]
fn runs_of_many_pieces_are_exact_through_crashes_merges_splits_and_repairs() {
    let mut files_max = 0;
    for seed in sim::seeds(5000..5024) {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let (replaces_graphs, adopts_in_memory) = (seed % 3 == 0, seed % 4 == 0);
            let mut history = History { replaces_graphs, adopts_in_memory, ..History::new(world, seed) };
            (0..seed % 10).for_each(|_| history.step());
            history.env.disk.format().raise(Format::V14);
            for step in 1..=STEPS / 2 {
                history.step();
                history.work_on_pieces();
                files_max = files_max.max(history.store.run_count() - history.store.stats().runs as usize);
                if step % 12 == 0 {
                    history.damage_and_repair();
                }
            }
        });
    }
    assert!(files_max > 50, "the runs were hardly cut");
}

fn keeping_the_past(history: History) -> History {
    history.env.disk.format().raise(Timeline::SINCE);
    let placement = Placement::new(Vec::new(), vec![Shard { id: WHOLE, replicas: Vec::new() }]);
    History { layout: Some(Layout { format: Timeline::SINCE, ..Layout::new(1, placement) }), ..history }
}

#[test]
fn tagged_snapshots_are_exact_through_crashes_merges_splits_and_repairs() {
    for seed in sim::seeds(6000..6024) {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let mut history =
                keeping_the_past(History { replaces_graphs: true, ..History::new(world, seed) });
            for step in 1..=STEPS {
                history.step();
                history.check_diff();
                if step % 5 == 0 {
                    history.work_on_pieces();
                    history.change_timeline();
                    history.store.set_horizon_within(Commit::MAX, history.layout.as_ref().unwrap());
                }
                if step % 30 == 0 {
                    history.damage_and_repair();
                }
            }
        });
    }
}

#[test]
fn what_comes_and_goes_after_a_tag_leaves_no_entry_and_one_clear_for_each_graph() {
    sim::run(1, async |world| {
        let History { store, mut layout, .. } = keeping_the_past(History::new(world, 1));
        let layout = layout.as_mut().unwrap();
        store.apply(1, &numbered_commit(0, 100)).unwrap();
        Arc::make_mut(&mut layout.timeline).add_tag("first", 1).unwrap();
        let mut commit = |changes: ShardChanges| {
            store.apply(store.applied() + 1, &changes).unwrap();
            store.flush().unwrap();
            Arc::make_mut(&mut layout.timeline).age(store.applied(), 0, 0);
            store.set_horizon_within(Commit::MAX, layout);
            while store.compact_step().unwrap() {}
        };
        for number in 1..=100 {
            let changes = numbered_commit(number, 100);
            commit(changes.clone());
            commit(match number % 2 {
                0 => ShardChanges { deletes: changes.inserts, ..ShardChanges::default() },
                _ => ShardChanges { clears: vec![GraphTarget::One(Id(0))], ..ShardChanges::default() },
            });
        }
        assert!(store.stats().entries <= 300 && store.clears_bytes() < 200, "{:?}", store.stats());
        let rows = |at| scan(&store.snapshot(at).unwrap(), Order::Spo, 0, &[[Id(0); 3]], 4096).unwrap().len();
        assert_eq!([rows(1), rows(store.applied())], [100, 0]);
        assert!(store.snapshot(2).is_err());
    });
}

#[test]
fn counts_and_the_subjects_of_graphs_are_exact_in_files_of_format_14() {
    for seed in sim::seeds(7000..7030) {
        println!("seed {seed}");
        sim::run(seed, async |world| {
            let mut history = History { replaces_graphs: seed % 3 == 0, ..History::new(world, seed) };
            history.env.disk.format().raise(Format::V14);
            // A large old run and small commits are what lets a count go by ranks.
            let batch_max = std::mem::replace(&mut history.batch_max, 6000);
            history.commit(true).unwrap();
            history.batch_max = batch_max.min(60);
            for _ in 0..STEPS / 2 {
                history.step();
                let at = history.any_commit();
                let (snapshot, quads) = (history.store.snapshot(at).unwrap(), history.state(at));
                check_counts(&snapshot, &quads, &mut history.random);
                assert!(check_subjects(&snapshot, &quads, &mut history.random));
            }
        });
    }
}
