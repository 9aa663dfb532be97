//! Made `bca937f.zst`, as a test module of `state` in that version. It is no part of this build.

use hexad_model::*;
use hexad_runtime::Random;

use super::*;
use crate::entry::{encode, encode_payload};
use crate::loads::*;
use crate::record::IdempotencyKey;

const SHARDS: [ShardId; 3] =
    [ShardId { start: 0, end: 2 }, ShardId { start: 2, end: 4 }, ShardId { start: 4, end: 4096 }];

fn placement(nodes: NodeId) -> Placement {
    let member = |id: NodeId| Member {
        id,
        zone: (id % 3).to_string(),
        peer_address: format!("node{id}:1"),
        http: format!("http://node{id}"),
        voter: id != 4,
        memory_bytes: 256 << 20,
    };
    let replicas = Vec::from_iter((1..=nodes).map(|node| Replica { node, serving: node < 5 }));
    Placement::new(
        (1..=nodes).map(member).collect(),
        SHARDS.map(|id| Shard { id, replicas: replicas.clone() }).into(),
    )
}

fn load_record(random: &Random, state: &State, commit: Commit) -> LoadRecord {
    let recent = |commits| commit.saturating_sub(random.below(commits));
    let open = state.loads.open();
    let load = random.choose(&open).copied().filter(|_| random.chance(0.95)).unwrap_or_else(|| recent(200));
    let shard = SHARDS[random.below(2) as usize];
    let staged = |shard| Staged {
        shard,
        files: vec!["file".into(); random.chance(0.9).into()],
        holders: (1..=5).filter(|_| random.chance(0.9)).collect(),
        offered_after: recent(30),
    };
    let confinement = Confinement { owner: "owner".into(), graph: Id(random.u64()), hash_key: random.u128() };
    let step = match random.below(60) {
        0..3 => return LoadRecord::Open { token: random.below(5) },
        3..5 => return LoadRecord::OpenConfined { token: random.below(5), confinement },
        5..8 => return LoadRecord::Describe(load, Some(shard)),
        8 => return LoadRecord::Expire { idle_since: recent(60) },
        9 => return LoadRecord::ExpireConfined { opened_by: recent(300) },
        10 => return LoadRecord::AllowOvertaking(load),
        11 => LoadStep::KeepAlive,
        12..23 => LoadStep::StartTerms(shard),
        23..34 => LoadStep::ReserveIds(ShardCounters::new(shard, |_, _| random.below(300))),
        34..45 => LoadStep::AdoptTerms(staged(shard)),
        45..50 => LoadStep::PinHubs(vec![Id(random.u64())]),
        50..56 => LoadStep::Commit(SHARDS.map(staged).into()),
        56 => LoadStep::Abort,
        57 => LoadStep::RequireNoInsertAfter(recent(5)),
        _ => LoadStep::ClearAtCommit(Id(random.u64())),
    };
    LoadRecord::Step(load, step)
}

fn layout_change(random: &Random, layout: &Layout, commit: Commit) -> LayoutChange {
    let role = || *random.choose(&[Role::Read, Role::Write, Role::Admin]).unwrap();
    let mut new = placement(3 + random.below(3) as NodeId);
    new.draining.extend(random.chance(0.3).then_some(2));
    new.given_up.extend(random.chance(0.3).then_some(3));
    new.splitting.extend(random.chance(0.2).then_some(SHARDS[2]));
    new.copies.wanted = if random.chance(0.5) { CopyCount::Auto } else { "2".parse().unwrap() };
    new.copies.assign(4, random.below(2) as CopyNumber);
    let access =
        AccessPolicy { version: 3, admin_token_sha256: Some("cd".into()), anonymous_role: Some(role()), oidc: None };
    LayoutChange::new(layout, commit)
        .with_placement(&layout.placement, &new)
        .with_hubs(vec![(
            Id(1 << 60),
            Hub { spreading_from: 7, spread_from: random.chance(0.8).then_some(commit) },
        )])
        .with_loads(vec![commit])
        .with_token("name", random.chance(0.7).then(|| Token::unlimited("ab".into(), role())))
        .with_access(random.chance(0.3).then(|| access.into()))
        .awaiting_second_zone(random.chance(0.3))
}

fn effect(random: &Random, state: &State, commit: Commit) -> Effect {
    let mut effect = Effect { time_ms: commit * 900, ..Effect::default() };
    let node = 1 + random.below(4) as NodeId;
    match random.below(100) {
        0..70 => effect.load = Some(load_record(random, state, commit)),
        70..72 => {
            (effect.layout, effect.heir) = (Some(layout_change(random, &state.layout, commit)), Some(4))
        }
        72 => effect.zones.push(ZoneChange::Started { node, process_id: random.u64() as u32 }),
        73 => effect.zones.push(ZoneChange::Marked { node, shard: SHARDS[0] }),
        74 => effect.zones.push(ZoneChange::Base { zone: "1".into(), commit }),
        75 => effect.trimmable = Some(commit),
        76..94 => effect.zones.extend(SHARDS.map(|shard| ZoneChange::Cleared { node, shard, store: commit })),
        _ => {
            effect.new_ids.push(Id::stored(TermKind::Iri, 1, state.counters.get(TermKind::Iri, 1)));
            effect.request = Some(Key::new(random.u128()));
            effect.key =
                Some(IdempotencyKey::new(commit.to_string(), random.u64()).unused_through(commit - 1));
            (effect.inserts_quads, effect.is_write) = (random.chance(0.5), true);
        }
    }
    effect
}

#[test]
fn make() {
    let (random, mut state, mut commits) = (Random::from_seed(1), State::founding(&placement(4)), Vec::new());
    for commit in 1..=4001 {
        let effect = if commit == 1 { Effect::default() } else { effect(&random, &state, commit) };
        let outcome = effect.load.clone().map(|record| state.clone().apply_load(commit, record).0);
        state.apply(commit, &effect);
        let snapshot = (commit % 100 == 1).then(|| {
            let position = crate::storage::Position { term: 1, index: commit };
            let body = encode(&crate::storage::RaftSnapshot { position, state: state.clone() });
            [&body[..], &xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes()].concat().repeat(2)
        });
        commits.push((encode_payload(&effect, &[]), outcome, snapshot));
    }
    std::fs::write("bca937f", encode(&commits)).unwrap();
}
