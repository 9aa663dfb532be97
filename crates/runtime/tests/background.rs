//! Background work does not fail unseen.

use std::time::Duration;

use hexad_runtime::{Env, Setbacks};

#[tokio::test]
async fn only_the_panic_of_an_essential_task_halts_the_node() {
    let folder = tempfile::tempdir().unwrap();
    let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
    env.tasks.spawn(async { panic!("in a request") }).detach();
    env.tasks.spawn_essential(async {}).await;
    assert_eq!((env.tasks.panics(), env.tasks.is_shut_down()), (1, false));

    env.tasks.spawn_essential(async { panic!("in a loop") }).detach();
    assert!(env.halted().await.to_string().contains(file!()) && env.tasks.is_shut_down());
}

#[tokio::test(start_paused = true)]
async fn an_error_is_shown_once_it_has_lasted_and_until_it_ends() {
    let setbacks = Setbacks::default();
    for (outcome, lasting) in
        [(Err("full"), 0), (Err("full"), 0), (Err("full"), 1), (Ok(()), 0), (Err("full"), 0)]
    {
        setbacks.note("a job", outcome);
        assert_eq!(setbacks.lasting(), lasting);
        tokio::time::advance(Duration::from_secs(40)).await;
    }
}
