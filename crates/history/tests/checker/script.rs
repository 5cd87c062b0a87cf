//! Writes histories of one job on three sites of three peers: 0 to 2, 3 to 5 and 6 to 8.

use gridwise_history::{
    Call, Event, History, Job, Judgement, Optimum, Record, Reply, Request, check_with_control,
};
use serde_json::{Value, json};

/// The star through vertex 4 costs 9, and two sides of the triangle 10.
pub const STAR: &str = "SECTION Graph\nNodes 6\nEdges 7\nE 1 2 5\nE 2 3 5\nE 1 3 5\nE 1 4 3\nE 2 4 3\nE 3 4 3\n\
                        E 5 6 0\nEND\nSECTION Terminals\nTerminals 3\nT 1\nT 2\nT 3\nEND\nEOF\n";
const SITES: [&str; 3] = ["a", "b", "c"];

/// An answer to the star, with the tree of that cost.
pub fn says(status: &str, cost: Option<u64>) -> Value {
    let edges = match cost {
        None => json!(null),
        Some(9) => json!([[1, 4, 3], [4, 2, 3], [3, 4, 3]]),
        Some(10) => json!([[1, 2, 5], [2, 3, 5]]),
        Some(_) => json!([]),
    };
    let lower_bound = if status == "optimal" { cost } else { Some(0) };
    json!({"job": "id", "status": status, "cost": cost, "edges": edges, "lower_bound": lower_bound,
           "acknowledged": "by_quorum"})
}

pub fn optimal() -> Value {
    says("optimal", Some(9))
}

pub fn without_quorum() -> Value {
    with(optimal(), "acknowledged", json!("without_quorum"))
}

pub fn synthetic_optimum(nodes: u64) -> Value {
    with(says("optimal", Some(1_000_000)), "nodes", json!(nodes))
}

pub fn with(mut answer: Value, key: &str, value: Value) -> Value {
    answer[key] = value;
    answer
}

pub fn submission() -> Request {
    Request::Submit { ticket: "ticket".into() }
}

pub fn reading(seen: Option<u64>) -> Request {
    Request::Read { id: "id".into(), seen: seen.map(Into::into), edges: true }
}

#[derive(Clone)]
pub struct Script {
    pub records: Vec<Record>,
    now: f64,
    control: Option<History>,
}

impl Script {
    pub fn star() -> Self {
        Self::unsubmitted(STAR, Optimum::Cost(9.into())).submit()
    }

    pub fn synthetic(nodes: u64) -> Self {
        Self::unsubmitted(&format!("SYNTHETIC nodes={nodes} seed=1"), Optimum::Unknown).submit()
    }

    pub fn star_with(parameter: &str, value: &str) -> Self {
        let mut job = Job::new("job", STAR, Optimum::Cost(9.into()));
        job.parameters.push((parameter.into(), value.into()));
        Self::declaring(job).submit()
    }

    pub fn unsubmitted(file: &str, optimum: Optimum) -> Self {
        Self::declaring(Job::new("job", file, optimum))
    }

    fn declaring(job: Job) -> Self {
        let fleet = Event::Fleet { sites: SITES.map(String::from).into() };
        Self { records: vec![], now: 0.0, control: None }.then(fleet).start(0..9).then(Event::Job(job))
    }

    pub fn then(mut self, event: Event) -> Self {
        self.now += 0.001;
        self.records.push(Record { at: self.now, event });
        self
    }

    /// The checks that fail, but for those that need the history to be closed.
    pub fn broken_so_far(self) -> Vec<&'static str> {
        let broken = check_with_control(&History { records: self.records }, None).broken.into_iter();
        broken.filter(|violation| !violation.job.is_empty()).map(|violation| violation.check).collect()
    }

    pub fn wait(mut self, seconds: f64) -> Self {
        self.now += seconds;
        self
    }

    pub fn start(self, peers: impl IntoIterator<Item = usize>) -> Self {
        let started = |peer: usize| Event::Started { peer, site: SITES[peer / 3].into(), api: String::new() };
        peers.into_iter().map(started).fold(self, Self::then)
    }

    pub fn kill(self, peers: impl IntoIterator<Item = usize>) -> Self {
        self.then(Event::Killed { peers: peers.into_iter().collect() })
    }

    pub fn wipe(self, peers: impl IntoIterator<Item = usize> + Clone) -> Self {
        self.kill(peers.clone()).then(Event::Wiped { peers: peers.into_iter().collect() })
    }

    /// Each link is two letters: the site that it leads from, and the one that it leads to.
    pub fn cut(self, links: &str) -> Self {
        self.then(Event::Cut { links: pairs(links) })
    }

    pub fn heal(self, links: &str) -> Self {
        self.then(Event::Healed { links: pairs(links) })
    }

    pub fn call(self, peer: usize, request: Request, code: u16, body: Value) -> Self {
        let job = if request == Request::List { "" } else { "job" }.into();
        let (invoked, reply) = (self.now + 0.001, Reply::Http { code, body: body.to_string() });
        self.wait(0.1).then(Event::Call(Call { invoked, client: 0, peer, job, request, reply }))
    }

    /// Changes the call that was made last.
    pub fn amend(mut self, change: impl FnOnce(&mut Call)) -> Self {
        let Some(Record { event: Event::Call(call), .. }) = self.records.last_mut() else {
            panic!("not a call")
        };
        change(call);
        self
    }

    pub fn submit(self) -> Self {
        self.call(0, submission(), 200, says("queued", None))
    }

    pub fn read(self, peer: usize, answer: Value) -> Self {
        self.call(peer, reading(None), 200, answer)
    }

    pub fn awaits_second_site(self, peer: usize) -> Self {
        self.call(peer, reading(None), 503, json!({"error": "unavailable", "reason": "awaiting_second_site"}))
    }

    pub fn unavailable(self, peer: usize) -> Self {
        self.call(peer, reading(None), 503, json!({"error": "unavailable"}))
    }

    pub fn cancel(self, peer: usize, answer: Value) -> Self {
        self.call(peer, Request::Cancel { id: "id".into(), seen: None }, 200, answer)
    }

    /// For so many seconds each of these peers expands `rate` nodes a second on its one worker.
    pub fn work(self, seconds: usize, peers: std::ops::Range<usize>, rate: u64) -> Self {
        self.search(seconds, peers, (rate, rate))
    }

    /// The same with a rate of nodes, and one of work.
    pub fn search(mut self, seconds: usize, peers: std::ops::Range<usize>, rates: (u64, u64)) -> Self {
        for _ in 0..seconds {
            self.now += 1.0;
            for peer in peers.clone() {
                let so_far = self.records.iter().rev().find_map(|record| match record.event {
                    Event::Work { peer: who, nodes, work, .. } if who == peer => Some((nodes, work?)),
                    Event::Started { peer: who, .. } if who == peer => Some((0, 0)),
                    _ => None,
                });
                let (nodes, work) = so_far.map(|(nodes, work)| (nodes + rates.0, work + rates.1)).unwrap();
                let event = Event::Work { peer, nodes, work: Some(work), tasks: 0, workers: 1 };
                self.records.push(Record { at: self.now, event });
            }
        }
        self
    }

    /// All the nodes so far were tasks of a presolve.
    pub fn as_tasks(&self) -> Self {
        let mut script = self.clone();
        for record in &mut script.records {
            if let Event::Work { nodes, work, tasks, .. } = &mut record.event {
                (*tasks, *work) = (std::mem::take(nodes), Some(0));
            }
        }
        script
    }

    pub fn against(self, control: Self) -> Self {
        Self { control: Some(History { records: control.records }), ..self }
    }

    pub fn close(self, last_reads: impl FnOnce(Self) -> Self) -> Self {
        last_reads(self.then(Event::LastReads)).then(Event::End)
    }

    /// Closes the history with this answer from peer 0.
    pub fn ends(self, answer: Value) -> Self {
        self.close(|script| script.read(0, answer))
    }

    pub fn verdict(self) -> Judgement {
        check_with_control(&History { records: self.records }, self.control.as_ref())
    }

    /// Asserts that exactly these checks fail.
    #[track_caller]
    pub fn breaks(self, checks: &[&str]) {
        let broken = self.verdict().broken;
        assert_eq!(broken.iter().map(|violation| violation.check).collect::<Vec<_>>(), checks, "{broken:#?}");
    }

    #[track_caller]
    pub fn holds(self) {
        self.breaks(&[]);
    }
}

fn pairs(links: &str) -> Vec<(String, String)> {
    links.split(' ').map(|link| (link[..1].into(), link[1..].into())).collect()
}
