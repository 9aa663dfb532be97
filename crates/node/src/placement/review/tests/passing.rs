//! Needs that pass, and room that will come back.

use super::*;

const MIB: u64 = 1 << 20;
const REVIEW_GAP: Duration = Duration::from_secs(2);

/// After how long a leader first changes the placement, if the nodes keep saying what `say` makes of their statuses.
fn first_change(
    model: &Model,
    rules: ExtraRules,
    say: impl Fn(Duration, &mut NodeStatus),
) -> Option<Duration> {
    let mut needs = Needs::default();
    (0..600).map(|number| REVIEW_GAP * number).find(|&time| {
        let mut observations = model.observe();
        for observation in observations.values_mut() {
            let Observation::Answered(status) = observation else { continue };
            say(time, status);
        }
        let review = Review { needs: &needs, extra_rules: Some(rules), ..model.first_review(&observations) };
        let next = review.next_replicas(&model.placement);
        needs = review.needs_after(REVIEW_GAP, &model.placement);
        next.is_some_and(|next| next.shards() != model.placement.shards() || !next.splitting.is_empty())
    })
}

/// Four shards of 1,024 MiB.
fn on_disks_of(disk_mib: u64) -> Model {
    Model {
        has_bands: true,
        bytes_per_bucket: MIB,
        shard_bytes_max: u64::MAX,
        disk_bytes: disk_mib * MIB,
        ..Model::new(&[4, 4, 4], None)
    }
}

#[test]
fn only_a_disk_that_has_been_crowded_for_minutes_by_what_it_keeps_is_relieved() {
    let relieved_after = |is_taken: fn(Duration) -> bool, will_go: bool| {
        first_change(&on_disks_of(3000), EXTRA_RULES, |time, status| {
            if status.id == 3 && is_taken(time) {
                status.disk_use.free_bytes_at_rest = if will_go { status.free_bytes } else { 0 };
                status.free_bytes = 400 * MIB;
            }
        })
    };
    assert_eq!(relieved_after(|_| true, false), Some(SHORTAGE_TIME + REVIEW_GAP));
    assert_eq!(relieved_after(|_| true, true), None);
    assert_eq!(relieved_after(|time| time.as_secs() % 180 < 170, false), None);
}

#[test]
fn a_shard_that_keeps_growing_is_relieved_while_it_still_has_room_to_split() {
    // From half of its disk, by one part in a hundred at each review.
    let percent_at = |time: Duration| 50 + time.as_secs() / REVIEW_GAP.as_secs();
    let model = Model { bytes_per_bucket: MIB / 100, ..on_disks_of(3000) };
    let growing = model.placement.shards()[3].id;
    let relieved_after = first_change(&model, EXTRA_RULES, |time, status| {
        if status.replicas[0].shard == growing {
            status.replicas[0].disk_bytes = percent_at(time).min(95) * 30 * MIB;
            status.free_bytes = 3000 * MIB - status.replicas[0].disk_bytes;
        }
    });
    assert_eq!(relieved_after.map(percent_at), Some(70));
}

#[test]
fn a_crowded_node_that_misses_a_review_is_not_waited_for_anew() {
    let model = on_disks_of(1500);
    let mut observations = model.observe();
    let needs = model.lasting_needs(&observations);
    observations.insert(3, Observation::Silent);
    let needs = Review { needs: &needs, ..model.first_review(&observations) }
        .needs_after(REVIEW_GAP, &model.placement);
    assert!(needs.has_lasted(super::super::needs::Need::Room(3), SHORTAGE_TIME));
}

#[test]
fn a_lost_shard_is_split_for_room_that_will_come_back_only_if_that_takes_minutes() {
    let mut model = Model { has_bands: false, ..on_disks_of(3000) };
    model.dead.insert(3);
    let split_after = |at_rest_mib: u64| {
        first_change(&model, EXTRA_RULES, |_, status| {
            if status.id < 3 {
                (status.free_bytes, status.disk_use.free_bytes_at_rest) = (900 * MIB, at_rest_mib * MIB);
            }
        })
    };
    assert_eq!([1000, 1900].map(split_after), [4 * REVIEW_GAP, SHORTAGE_TIME + REVIEW_GAP].map(Some));
}

#[test]
fn an_extra_is_begun_once_queries_have_waited_for_as_long_as_its_copy_takes() {
    let model = Model { demands: vec![[900_000; 2]], ..on_disks_of(9000) };
    let rules = ExtraRules { waits_from_ms: 500, copy_bytes_per_second: 8 * MIB, ..EXTRA_RULES };
    let begun_after = |rules, hot_ms, others_ms, is_purging| {
        first_change(&model, rules, |_, status| {
            status.core_waits_ms = if status.replicas[0].demand.recent > 0 { hot_ms } else { others_ms };
            status.is_purging = is_purging && status.id == 7;
        })
    };
    assert_eq!(begun_after(rules, 600, 0, false), Some(Duration::from_secs(128) + REVIEW_GAP));
    assert_eq!(begun_after(rules, 400, 0, false), None);
    assert_eq!(begun_after(rules, 600, 400, false), None, "the idle nodes are being starved");
    assert_eq!(begun_after(rules, 600, 0, true), None);
    assert_eq!(begun_after(ExtraRules { is_erasing: true, ..rules }, 600, 0, false), None);
}

#[test]
fn the_waits_of_one_slow_node_count_for_its_part_of_the_shard() {
    let model = Model { demands: vec![[900_000; 2]], ..on_disks_of(9000) };
    let rules = ExtraRules { waits_from_ms: 100, copy_bytes_per_second: 8 * MIB, ..EXTRA_RULES };
    let holders = Vec::from_iter(model.placement.shards()[0].serving());
    let is_begun = |waits_ms: [u32; 3]| {
        let say = |_, status: &mut NodeStatus| {
            status.core_waits_ms =
                holders.iter().position(|&it| it == status.id).map_or(0, |it| waits_ms[it]);
        };
        first_change(&model, rules, say).is_some()
    };
    assert_eq!([[250, 10, 10], [250, 40, 40], [100, 100, 100]].map(is_begun), [false, true, true]);
}
