//! Every tuning constant of scheduling, admission and failure detection, with its reason.

use std::time::Duration;

/// A job gives up its core after computing for this long. A short query passes a dozen queues on its way, and may
/// wait for a morsel at each. Switching jobs costs a few microseconds, so a shorter morsel would begin to show.
pub const MORSEL: Duration = Duration::from_millis(1);

/// Each level holds queries that cost this many times more than those of the level before. Within a level the
/// oldest query goes first, so this bounds how much larger a query may be than those that it holds up.
pub const LEVEL_FACTOR: u32 = 4;

/// A client with no more than this many jobs waiting at a level passes other clients' younger queries. One query may have
/// a few on a node. With more, a client's burst could hold the others up.
pub const LINE_WAITERS_MAX: usize = 4;

/// A job passes them only until it has computed for this long. Its client would otherwise become a hog by having its turn.
pub const LINE_SERVICE_MAX: Duration = HOG_SERVICE_MIN;

/// A query that computes for longer than this on one node is long, and moves to the background threads. Nobody
/// who sends such a query expects an instant answer.
pub const LONG_QUERY: Duration = Duration::from_millis(500);

/// Queries that cost less than this in the whole cluster are never shut out altogether. It is where a level ends,
/// and takes in small joins on a crowded machine.
pub const SHORT_QUERY: Duration = Duration::from_millis(64);

/// Writers are slowed while short queries wait. An election stops all queries for a second, and the burst that follows
/// needs the writers slowed most, so the waits are remembered for longer than that.
pub const SHORT_WAIT_HALF_LIFE: Duration = Duration::from_secs(2);

/// Longer waits than this would slow writers no further. They would only take longer to be forgotten.
pub const SHORT_WAIT_MAX: Duration = Duration::from_millis(100);

/// While short queries have waited this long for cores, on average and in mid-query, the slowest take about a second.
/// Other work then [gives way](crate::Scheduler::congestion) to them. The average fades at this pace where none ends.
pub const CONGESTED_DELAY: Duration = Duration::from_millis(150);
pub const CONGESTION_HALF_LIFE: Duration = Duration::from_secs(1);

/// It does so for this long at most. Merges that are put off for much longer make queries slower than they were.
pub const CONGESTION_TIME_MAX: Duration = Duration::from_secs(10);

/// A query that has waited this long for cores is overdue, and a queue with such a delay is backed up.
pub const QUEUE_DELAY_MAX: Duration = Duration::from_millis(350);

/// A query that would wait for longer than this is refused. It would miss the second that any query is allowed.
pub const WAIT_MAX: Duration = Duration::from_secs(1);

/// That limit falls to this as the share of refused queries rises to this. It keeps the cores busy, and the slowest
/// answers, which take several times as long, within two seconds.
pub const OVERLOAD_WAIT_MAX: Duration = Duration::from_millis(250);
pub const OVERLOAD_REFUSED_SHARE: f64 = 0.2;

/// Without a surge, longer waits are borne for this long. At 70% of the top rate, the backlog of a stall of three seconds
/// is down to one by then.
pub const BACKLOG_TIME_MAX: Duration = Duration::from_secs(5);

/// The forecast counts only once queries wait this long for cores. Otherwise they may be waiting for a frozen peer, a
/// `SERVICE` or their own client, and one more would do no harm.
pub const FORECAST_DELAY_MIN: Duration = Duration::from_millis(80);

/// The rate at which queries end is averaged over about this long, so that a stall until a hedge moves it little.
pub const THROUGHPUT_HALF_LIFE: Duration = Duration::from_millis(500);

/// A node remembers the latest wait of this many clients at each level. Many more would be slow to show a change.
pub const CLIENTS_SAMPLED: usize = 24;

/// A wait that this many of them have had is expected of any client. Fewer may be floods, or merely unlucky.
pub const CROWD_MIN: usize = 8;

/// How much a client asks for is forgotten at this pace. With a longer memory, a flood would take longer to outweigh it.
pub const SHARE_HALF_LIFE: Duration = Duration::from_secs(1);

/// A flood has lately sent a node more than this many queries, which is more than one web page does, and this many times
/// as many as the other clients on average, which clients of Zipf-distributed sizes reach with under half of their queries.
pub const FLOOD_QUERIES_MIN: f64 = 12.0;
pub const FLOOD_TIMES_OTHERS: f64 = 12.0;

/// Floods are held back once other clients' short queries wait this long on average in our own queues. They then wait ten
/// times as long in the kernel's, and the slowest four times as long again, which is near the 100 ms that they are allowed.
pub const FLOOD_HARM_MAX: Duration = Duration::from_millis(2);

/// A flood that has not overloaded the node may run this many queries for each core, however long the others wait.
pub const FLOOD_TURNS_PER_CORE: u32 = 4;

/// While floods are held that wait is forgotten at this pace, even if no other client asks.
pub const FLOOD_HARM_HALF_LIFE: Duration = Duration::from_millis(250);

/// A client becomes a hog on a node with more than one part in the first of these of its CPU time, and stops being one
/// with less than one part in the second. So a hog that gives way still gets that much.
pub const HOG_PARTS: (u32, u32) = (3, 16);

/// A hog has lately had at least this much, which few ordinary queries take on one node, and there are this many others.
pub const HOG_SERVICE_MIN: Duration = Duration::from_millis(20);
pub const HOG_OTHERS_MIN: usize = 3;

/// A node that shares its cores gets less CPU time, and so asks less of a hog, but at most this many times less.
pub const HOG_CROWDING_MAX: f64 = 4.0;

/// Clients' CPU time is forgotten at this pace. The others wait for about as long before a hog is found.
pub const HOG_HALF_LIFE: Duration = Duration::from_millis(250);

/// After each morsel a hog rests for as long as others' short queries are waiting, up to this many times what such a morsel
/// takes on this machine.
pub const HOG_REST_TIMES_MAX: u32 = 8;

/// While others' short queries wait this long, even a hog's short queries give way once a job has had a whole morsel.
pub const HOG_HARM_MAX: Duration = Duration::from_millis(15);

/// A rate is proven once a node has served it for this long without long waits. It is then forgotten at this pace.
pub const CALM_WINDOW: Duration = Duration::from_secs(2);
pub const PROVEN_RATE_HALF_LIFE: Duration = Duration::from_secs(120);

/// More than this many times the proven rate, for this long, is a surge. The clients of one zone in three bring the
/// other two to 1.5 times.
pub const SURGE_TIMES_PROVEN: f64 = 1.75;
pub const SURGE_TIME_MIN: Duration = Duration::from_millis(250);

/// The forecast alone is trusted once so many queries of a level have lately ended, which is about twenty a second.
pub const FORECAST_ENDS_MIN: f64 = 16.0;

/// For this long after a refusal, queries may be refused unparsed. Only a parsed one is told of a lost shard.
pub const UNPARSED_REFUSALS_TIME: Duration = Duration::from_millis(100);

/// A query that has waited this long for the commit log has met more than an election, whose backlog is small.
pub const OUTAGE_MIN: Duration = Duration::from_millis(1_300);

/// After an outage, a query waits at most this long for those before it. By then the delays show whether the cores
/// have room, and a long query must not keep the others waiting.
pub const TURN_WAIT_MAX: Duration = Duration::from_millis(1_500);

/// If a turn comes late while no more than this wait for one, a few slow queries are to blame, and not the backlog's size.
pub const BACKLOG_WAITERS_PER_CORE: usize = 16;

/// On shared cores, the backlog of an outage is refused once short queries wait this long on average, which is half of the
/// time that they are allowed in all.
pub const BACKLOG_DELAY_MAX: Duration = Duration::from_millis(50);

/// A node shares its cores with others if its morsels take this many times their CPU time.
pub const SHARED_CORES_CROWDING: f64 = 2.0;

/// So many updates' queries that admission would refuse may run for each core. A query spends most of its time waiting for
/// other nodes, so fewer would leave cores idle.
pub const UPDATE_TURNS_PER_CORE: usize = 8;

/// A query leaves its own zone only to save more than this. Below it, delays are mostly noise, and are not worth
/// the traffic between zones.
pub const STEERING_MARGIN: Duration = Duration::from_millis(20);

/// A new sample has one part in this many of a moving average, so that one outlier moves it little.
pub const SAMPLES_AVERAGED: u32 = 4;

/// A peer is silent once it has left a ping unanswered for this long. A healthy peer answers within milliseconds,
/// and a query that meets a frozen one should lose no more than a star query is allowed in all.
pub const TIMEOUT_MIN: Duration = Duration::from_millis(100);

/// On machines so busy that even pings are late, the timeout is twice the slowest recent ping, up to this. An
/// election and two such timeouts still fit into the two seconds that a fault may cost.
pub const TIMEOUT_MAX: Duration = Duration::from_millis(600);

/// Every node watches a peer that stays slow or unready, and together they must not be what keeps it so. So each leaves
/// this long between its pings for every node of the cluster, which makes 250 a second in all.
pub const WATCH_GAP_PER_NODE: Duration = Duration::from_millis(4);

/// The nodes of a full machine are all slow at once, and a ping for each of them from every query would keep it full. So a
/// query asks only so many of the peers that are slow but answer. The news of the others counts for this long.
pub const SLOW_PINGS_PER_QUERY: usize = 4;
pub const SLOWNESS_KEPT: Duration = Duration::from_secs(10);

/// A peer that owes a late reply, but answers its pings, is left alone for up to this long for every node of the cluster.
/// Otherwise a shard with a queue gets ten pings for each call.
pub const PROBE_GAP_PER_NODE: Duration = Duration::from_millis(1);

/// Among more nodes than this, a ping for a call that is younger than the timeout is paid from a budget. Each call earns this
/// part of one, and a node saves up enough for a whole machine of peers.
pub const FREE_PINGS_NODES_MAX: usize = 48;
pub const PINGS_PER_CALL: f64 = 0.125;
pub const SAVED_PINGS_MAX: f64 = 32.0;

/// A calm node sends hardly any pings, so the slow ones of a busy spell have to be forgotten with time.
pub const SLOW_PING_HALF_LIFE: Duration = Duration::from_secs(1);

/// A caller looks at the peer that owes it a reply this many times in each timeout. Most calls end before the first
/// look, and so send no ping.
pub const ROUNDS_PER_TIMEOUT: u32 = 4;

/// Waits that no ping can vouch for, such as for a replica to catch up, are late after this many timeouts. That
/// gives the replica's feed time to try another source first.
pub const TIMEOUTS_PER_LAG: u32 = 3;

/// A query may lose one part in this many of the time at stake before something is done about it. An attempt is
/// hedged once it has stalled for that part of its age, and a long query is refused if it would wait for that
/// part of its timeout.
pub const TOLERATED_LOSS_PARTS: u32 = 4;

/// Each query earns this part of a hedge that rests on a mere guess, so such hedges add at most a tenth to the
/// load. The budget holds what a hundred queries earn.
pub const HEDGES_PER_QUERY: f64 = 0.1;

/// A call is late after this many times as long as nine in ten of its kind take, and no sooner than the second. Timers
/// go by whole milliseconds, and a healthy node may have a morsel or two to finish.
pub const PATIENCE_TIMES: u32 = 2;
pub const PATIENCE_MIN: Duration = Duration::from_millis(4);

/// Of calls that are made together, the last part in this many are stragglers if they fall behind the others.
pub const STRAGGLER_PARTS: usize = 4;

/// The stand-in for a call that is merely late is given up after this many times the patience, and no sooner than the
/// second. By then it is the work that is large, and doing the largest work twice would cost more than all other hedges.
pub const GUESS_LIFE_TIMES: u32 = 2;
pub const GUESS_LIFE_MIN: Duration = Duration::from_millis(15);

/// The node of a call that may rightly be long is pinged after this long, unless round trips take a good part of it.
pub const FIRST_LOOK_MAX: Duration = Duration::from_millis(25);

/// The call is made elsewhere too once a ping has gone unanswered for two round trips, and at least this long.
pub const SILENCE_MIN: Duration = Duration::from_millis(6);

/// Each call earns this part of a hedge, and a node saves up this many. A hedge that wins clearly is free.
pub const HEDGES_PER_CALL: f64 = 0.02;
pub const SAVED_CALL_HEDGES_MAX: f64 = 64.0;

/// Unless machines are short of cores, a node also earns this many in each second. They take a fiftieth of the packets that
/// a small machine can send, and let one that is seldom asked hedge the stragglers of every wave (journal/waves.md).
pub const HEDGES_PER_SECOND: f64 = 20.0;

/// A hedge that has to open a connection costs as much as this many. A cluster that is short of cores must not answer with handshakes.
pub const HEDGES_PER_DIAL: f64 = 4.0;

/// A node that is outrun gets no calls that can go elsewhere for this long, which outlasts most stalls. That doubles up to
/// so many times if it happens again, and so many timely replies take back one doubling.
pub const SHUN_TIME_MIN: Duration = Duration::from_millis(250);
pub const SHUN_DOUBLINGS_MAX: u32 = 5;
pub const TIMELY_CALLS_PER_OUTRUN: u32 = 4;

/// The most attempts of one query that run side by side: one for each zone, and a second in the query's own.
pub const ATTEMPTS_AT_ONCE_MAX: usize = 4;

/// How long a request goes on trying a shard all of whose replicas fail, before the client is told. A node that
/// restarts, or a shard that moves, is usually back by then.
pub const UNAVAILABLE_AFTER: Duration = Duration::from_secs(2);

/// A peer whose first ping is still waiting for its connection is not lost before this. A network that loses a few
/// packets takes 3 s to open one.
pub const LOST_AFTER_DIALLING: Duration = Duration::from_millis(3_150);

/// Where pings keep coming late, a silent peer counts as lost only after this many times their delay. On a machine
/// that is short of cores, the worst delay is several times the usual one.
pub const LOST_AFTER_LATE_PINGS: u32 = 8;

/// However late pings have been, a peer that is silent for this long is lost. By then the transport has given up
/// two connections to it.
pub const LOST_AFTER_MAX: Duration = Duration::from_secs(8);

/// Late pings are also rare ones, so what they say of the machines has to last for a few of them.
pub const LATENESS_HALF_LIFE: Duration = Duration::from_secs(4);
