//! Running a query by the axioms that the node read last, while the log confirms its snapshot and that they still hold there.
//! So the query's own round trips hide that of the check. Nothing comes of the work until they do, not even an error (journal/reasoning.md).

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, maybe_done};
use hexad_exec::{AnswerSink, Explain};
use hexad_model::{Commit, Result};
use tokio::time::Instant;

use super::cache::{Freshness, Known};
use super::{Inference, Inferring, Rewriting};
use crate::query::beside;
use crate::{Answer, Confirmation, Node, QueryRequest};

impl Node {
    /// `None` if the query is still to be run.
    pub(super) async fn infer_ahead<S: AnswerSink>(
        &self,
        confirmed: &Option<Confirmation>,
        (request, inferring): (&QueryRequest, &Arc<Inferring>),
        deadline: Instant,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Option<Answer<S>>> {
        let (inference, may_run) =
            (&inferring.inference, request.may_run_ahead() && request.explain == Explain::No);
        let is_usable = |known: &Arc<Known>| may_run && known.passed.has(inference, &request.scope.graphs);
        let Some(known) = self.ontologies.last_for(request, inference).filter(is_usable) else {
            return Ok(None);
        };
        let latest = confirmed.clone().unwrap_or_default();
        let mut work = pin!(maybe_done(async {
            let rewriting = Rewriting::for_query(known.clone(), request, inferring);
            let expanded = rewriting.without_asking(self, request, inferring).await;
            let (request, _memory) =
                request.rewritten(inferring, expanded.filter(|it| !it.rewritten.has_service)?);
            Some(self.admit_and_run(Some(latest.clone()), None, &request, deadline, new_sink).await)
        }));
        let check = self.snapshot_with(&known, confirmed.clone(), &latest, (request, inference));
        let Some(commit) = beside(check, work.as_mut()).await? else { return Ok(None) };
        work.as_mut().await;
        // A failure may have moved it to a later snapshot.
        let answer = work.take_output().flatten().transpose()?.filter(|answer| answer.commit == commit);
        inference.remarks.note_axioms(&known);
        Ok(answer.map(|answer| Answer { warning: inference.remarks.warning(), ..answer }))
    }

    /// Sets the `latest` snapshot, and gives it if it has the `known` axioms.
    fn snapshot_with<'a>(
        &'a self,
        known: &'a Arc<Known>,
        confirmed: Option<Confirmation>,
        latest: &'a Confirmation,
        (request, inference): (&'a QueryRequest, &'a Inference),
    ) -> BoxFuture<'a, Result<Option<Commit>>> {
        async move {
            let reader = self.reader_for(confirmed, request).await?;
            _ = latest.set(reader.latest);
            let freshness = reader.freshness_of(inference, Some(known)).await?;
            Ok(matches!(freshness, Freshness::Holds(_)).then_some(reader.commit))
        }
        .boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;
    use std::time::Duration;

    use futures::StreamExt;
    use futures::stream::{self, BoxStream};
    use hexad_exec::Federation;
    use hexad_model::{AllowedGraphs, AnswerRows};
    use hexad_plan::RowOrder;
    use hexad_runtime::sim;

    use super::*;
    use crate::testing::{TestCluster, query_request};
    use crate::{Chooser, Statement};

    const ONE_WAY: Duration = Duration::from_millis(3);
    const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type";
    const SUB_CLASS_OF: &str = "<http://www.w3.org/2000/01/rdf-schema#subClassOf";

    struct Count(usize);

    impl AnswerSink for Count {
        async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
            self.0 += batch.rows;
            Ok(())
        }
    }

    /// A request that is not `restartable` does not run ahead.
    async fn count(node: &Node, pattern: &str, restartable: bool) -> usize {
        let text = format!("SELECT * {{ {pattern} }}");
        let inferring = Inferring {
            query: hexad_sparql::parse_query(&text, None).unwrap(),
            order: RowOrder::Paged,
            inference: Inference {
                axioms: AllowedGraphs::ALL,
                reads_relations: false,
                chooser: Chooser::Operator,
                remarks: Arc::default(),
            },
        };
        let query = Statement::Inferring(Arc::new(inferring));
        let request = QueryRequest { query, restartable, ..query_request(node, &text) };
        node.query(request, || Ok(Count(0))).await.unwrap().sink.0
    }

    #[test]
    fn beside_writes_a_query_of_several_shards_hides_the_check_of_its_axioms() {
        sim::run(1, async |world| {
            let cluster = TestCluster::start(&world, 6).await;
            let members = Vec::from_iter((0..20).map(|n| [format!("<x:a{n}"), TYPE.into(), "<x:A".into()]));
            cluster.insert(1, &members).await.unwrap();
            cluster.insert(1, &[["<x:A", SUB_CLASS_OF, "<x:Top"]]).await.unwrap();
            world.fix_delay(ONE_WAY);
            let node = cluster.node(cluster.leader().unwrap() % 6 + 1);
            let mut times = [Vec::new(), Vec::new()];
            for round in 0..40 {
                cluster.insert(1, &[[&format!("<x:s{round}"), TYPE, "<x:Other"]]).await.unwrap();
                let began = Instant::now();
                assert_eq!(count(&node, "?s a <x:Top>", round % 2 == 1).await, 20);
                times[round % 2].extend((round >= 2).then(|| began.elapsed()));
            }
            // The snapshot, the check and the query each take a round trip.
            let least = times.each_ref().map(|times| *times.iter().min().unwrap());
            assert_eq!(least, [3, 2].map(|trips| trips * 2 * ONE_WAY));
            let [in_turn, ahead] = times.map(|times| times.iter().sum::<Duration>() / 19);
            assert!(ahead + ONE_WAY < in_turn, "{ahead:?} against {in_turn:?}");
        });
    }

    #[test]
    fn outdated_axioms_give_no_answer_and_call_no_service() {
        static CALLS: AtomicUsize = AtomicUsize::new(0);
        struct Counting;
        impl Federation for Counting {
            fn select<'a>(
                &'a self,
                _: &'a str,
                _: String,
                _: Vec<String>,
                _: &'a mut (dyn FnMut(usize) -> Result<()> + Send),
            ) -> BoxStream<'a, Result<AnswerRows>> {
                CALLS.fetch_add(1, SeqCst);
                stream::empty().boxed()
            }
        }
        sim::run(1, async |world| {
            let cluster = TestCluster::start(&world, 3).await;
            (1..=3).for_each(|id| cluster.node(id).federate(Counting));
            world.set_delay(ONE_WAY, ONE_WAY);
            let node = cluster.node(cluster.leader().unwrap() % 3 + 1);
            for round in 1..=12 {
                let class = format!("<x:C{round}");
                let triples = [[&class, SUB_CLASS_OF, "<x:Top"], [&format!("<x:s{round}"), TYPE, &class]];
                cluster.insert(1, &triples).await.unwrap();
                let service =
                    if round % 2 == 0 { "UNION { SERVICE <http://x.example/> { ?s ?p ?o } }" } else { "" };
                assert_eq!(count(&node, &format!("{{ ?s a <x:Top> }} {service}"), true).await, round);
                assert_eq!(CALLS.load(SeqCst), round / 2);
            }
        });
    }
}
