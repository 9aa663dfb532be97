//! Memory and tasks are given back when their owners go.

use std::time::Duration;

use hexad_model::Error;
use hexad_runtime::{Memory, Pool, sim};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_pool_holds_its_limit_and_wakes_those_who_wait() {
    let memory = Memory::new(128 << 20);
    assert!(Pool::ALL.iter().map(|&pool| memory.limit(pool)).sum::<usize>() < 96 << 20);
    let limit = memory.limit(Pool::Query);
    assert!(matches!(memory.reserve(Pool::Query, limit + 1).await, Err(Error::OverBudget(_))));

    let mut all = memory.try_reserve(Pool::Query, limit).unwrap();
    assert!(!all.try_grow(1) && memory.try_reserve(Pool::Log, 1).is_some());
    let mut waiting = Box::pin(memory.reserve(Pool::Query, 10));
    all.shrink(9);
    assert!(timeout(SECOND, &mut waiting).await.is_err());
    all.shrink(1);
    drop((waiting.await.unwrap(), all));
    assert_eq!(memory.used(Pool::Query), 0);
}

#[test]
fn tasks_end_with_their_handle_or_their_node() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let hold = |bytes| {
            let reservation = env.memory.try_reserve(Pool::Query, bytes);
            env.tasks.spawn(async move {
                let _held = reservation;
                std::future::pending::<()>().await;
            })
        };
        drop(hold(1));
        hold(2).detach();
        sleep(SECOND).await;
        assert_eq!(env.memory.used(Pool::Query), 2);
        env.shutdown();
        hold(4).detach();
        sleep(SECOND).await;
        assert_eq!((env.memory.used(Pool::Query), env.tasks.running()), (0, 0));
    });
}

#[test]
fn a_paused_node_does_nothing_until_it_resumes() {
    sim::run(0, async |world| {
        let mut task = world.start(1).tasks.spawn(sleep(SECOND));
        world.pause(1);
        assert!(timeout(10 * SECOND, &mut task).await.is_err());
        world.resume(1);
        timeout(SECOND, task).await.unwrap();
    });
}
