//! What scenarios ask of a cluster: free-form queries, their costs, and every node's metrics.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use hyper::Uri;
use serde::Deserialize;
use serde_json::Value;

use crate::graph::{Entity, Kind, LG, RDFS};
use crate::session::Session;
use crate::traffic::{Client, sum_of};

pub struct Inspector<'a> {
    pub session: &'a Session,
    explainer: Client,
    /// The zone and URL of every node.
    pub nodes: Vec<(String, Uri)>,
    pub shards: f64,
}

/// The totals of `explain=analyze`.
#[derive(Debug, Default, Deserialize)]
pub struct Cost {
    pub nodes_touched: f64,
    pub messages: f64,
    pub rows_shipped: f64,
    pub bytes_shipped: f64,
    pub entry_node_bytes_in: f64,
}

pub fn with_prefixes(query: &str) -> String {
    format!("PREFIX lg: <{LG}> PREFIX rdfs: <{RDFS}>\n{query}")
}

impl<'a> Inspector<'a> {
    pub async fn new(session: &'a Session) -> Result<Self> {
        let mut explaining = session.args.client.clone();
        explaining.endpoint.truncate(1);
        explaining.param.push("explain=analyze".into());
        let mut inspector =
            Self { session, explainer: Client::new(&explaining)?, nodes: Vec::new(), shards: 0.0 };
        let cluster =
            inspector.cluster().await.context("scenarios need a hexad cluster, and its admin role")?;
        inspector.shards = cluster["shards"].as_f64().context("no number of shards")?;
        for node in cluster["nodes"].as_array().context("no list of nodes")? {
            let text = |field: &str| node[field].as_str().with_context(|| format!("a node has no {field}"));
            inspector.nodes.push((text("zone")?.into(), text("http")?.parse()?));
        }
        Ok(inspector)
    }

    pub async fn cluster(&self) -> Result<Value> {
        let client = &self.session.client;
        let entry = client.connect_to(&self.session.args.client.endpoint[0])?;
        Ok(serde_json::from_str(&client.get(&entry, "/admin/cluster").await?)?)
    }

    pub fn iri(&self, kind: Kind, number: u32) -> String {
        format!("<{}>", self.session.graph.iri(Entity::new(kind, number)))
    }

    /// The rows of an answer, each a map from variable to term.
    pub async fn rows(&self, query: &str) -> Result<Vec<Value>> {
        let reply = self.session.client.query(with_prefixes(query), true).await.context(query.to_owned())?;
        let mut answer: Value = serde_json::from_slice(&reply.body.concat())?;
        Ok(serde_json::from_value(answer["results"]["bindings"].take())?)
    }

    /// The sum of the column `?n`.
    pub async fn number(&self, query: &str) -> Result<f64> {
        let number = |row: &Value| Ok(row["n"]["value"].as_str().context("no ?n")?.parse::<f64>()?);
        self.rows(query).await?.iter().map(number).sum()
    }

    pub async fn count(&self, pattern: &str) -> Result<f64> {
        self.number(&format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}")).await
    }

    /// Of a second run on the first endpoint, when statistics and constants are cached as they are in service.
    pub async fn cost(&self, query: &str) -> Result<Cost> {
        let mut explanation = Value::Null;
        for _ in 0..2 {
            let reply = self.explainer.query(with_prefixes(query), true).await.context(query.to_owned())?;
            explanation = serde_json::from_slice(&reply.body.concat())?;
        }
        Ok(serde_json::from_value(explanation["totals"].take())?)
    }

    pub async fn update(&self, text: String, key: &str) -> Result<()> {
        let reply = self.session.client.update(text.into(), key).await?;
        ensure!(reply.status.is_success(), "{}", reply.complaint());
        Ok(())
    }

    /// Also gives how many attempts were given up during `work`.
    pub async fn counting_failed_attempts<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, f64)> {
        const FAILED: &str = "hexad_failed_attempts_total";
        let before = self.total(FAILED).await?;
        Ok((work.await?, self.total(FAILED).await? - before))
    }

    /// A metric of each node, summed over its labels. If it were missing, a zero in its place would meet most
    /// targets.
    pub async fn metric(&self, name: &str) -> Result<Vec<f64>> {
        let client = &self.session.client;
        let read = async |(_, url): &(String, Uri)| {
            let page = client.get(&client.connect_to(url)?, "/metrics").await?;
            ensure!(page.contains(&format!("# TYPE {name} ")), "{url} has no metric {name}");
            Ok(sum_of(&page, name).unwrap_or_default())
        };
        try_join_all(self.nodes.iter().map(read)).await
    }

    pub async fn total(&self, name: &str) -> Result<f64> {
        Ok(self.metric(name).await?.iter().sum())
    }
}

pub fn largest(figures: impl IntoIterator<Item = f64>) -> f64 {
    figures.into_iter().fold(0.0, f64::max)
}
