//! Runs the table, judges each answer and sums up.

use super::Bench;
use super::attempt::{self, Attempt};
use super::client::Reply;
use super::table::{self, Row};
use crate::process;
use anyhow::{Context, Result, ensure};
use history::Answer;
use scenario::Layout;
use serde::Serialize;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

#[derive(Serialize)]
pub struct Outcome {
    pub file: String,
    pub proved: bool,
    seconds: f64,
    /// The answer's own figure. In a batch it is also the one that counts.
    job_seconds: Option<f64>,
    peak_mib: f64,
    cost: Option<history::Cost>,
    lower_bound: Option<history::Cost>,
    nodes: Option<u64>,
    pub kills: usize,
    pub rival_seconds: Option<f64>,
    /// A wrong answer, or none where one was due.
    wrong: Option<String>,
}

impl Bench {
    /// Returns whether every answer was right. One that was not proved in time is not wrong.
    pub fn run(self) -> Result<bool> {
        if self.shaped {
            crate::network::gain_rights()?;
        }
        let mut rows = table::read(&self.table)?;
        rows.retain(|row| self.suite.is_empty() || self.suite.contains(&row.suite));
        rows.retain(|row| self.only.is_empty() || self.only.iter().any(|text| row.file.contains(text)));
        ensure!(!rows.is_empty(), "{} has no such instance", self.table.display());
        for file in rows.iter().map(|row| self.path(row)) {
            ensure!(file.is_file(), "{} is missing", file.display());
        }
        let batches: Vec<&[Row]> =
            rows.chunks(if self.together || self.users.is_some() { rows.len() } else { 1 }).collect();
        let next = AtomicUsize::new(0);
        let work = || -> Result<Vec<_>> {
            let mut outcomes = Vec::new();
            while let Some(batch) = batches.get(next.fetch_add(1, Ordering::Relaxed)) {
                for outcome in self.measure(batch)? {
                    crate::print(self.describe(&outcome))?;
                    outcomes.push(outcome);
                }
            }
            Ok(outcomes)
        };
        let outcomes = thread::scope(|scope| {
            let workers: Vec<_> =
                (0..self.parallel.get().min(batches.len())).map(|_| scope.spawn(work)).collect();
            workers
                .into_iter()
                .map(|worker| worker.join().expect("a worker panicked"))
                .collect::<Result<Vec<_>>>()
        })?;
        let outcomes: Vec<_> = outcomes.into_iter().flatten().collect();
        crate::print(self.sum_up(&outcomes, rows.iter().filter(|row| row.can_contradict()).count()))?;
        Ok(outcomes.iter().all(|outcome| outcome.wrong.is_none()))
    }

    fn path(&self, row: &Row) -> PathBuf {
        self.table.with_file_name(&row.file)
    }

    fn measure(&self, batch: &[Row]) -> Result<Vec<Outcome>> {
        let files: Vec<PathBuf> = batch.iter().map(|row| self.path(row)).collect();
        let dir = tempfile::Builder::new().prefix("gridwise-bench-").tempdir()?;
        let attempt = match self.size {
            None => attempt::alone(self, &files[0], dir.path()),
            Some((sites, peers_per_site)) => {
                let layout =
                    Layout { sites, peers_per_site, threads: self.threads.get(), ..Layout::default() };
                attempt::on_fleet(self, layout, &files, dir.path())
            }
        };
        let attempt = attempt.with_context(|| batch[0].file.clone())?;
        let Attempt { replies, expense, waits, .. } = &attempt;
        match (self.json, waits) {
            _ if self.size.is_none() => {}
            (true, _) => crate::print(json!({"expense": expense, "waits": waits}))?,
            (false, Some(waits)) => crate::print(format!("{expense}\n{waits}"))?,
            (false, None) => crate::print(expense)?,
        }
        batch.iter().zip(replies).map(|(row, reply)| self.judge(row, reply, &attempt, dir.path())).collect()
    }

    fn judge(&self, row: &Row, reply: &Reply, attempt: &Attempt, dir: &Path) -> Result<Outcome> {
        let text = &reply.text;
        let (answer, answer_file) = (Answer::parse(text).ok(), dir.join("answer.json"));
        fs::write(&answer_file, text)?;
        let wrong = match &answer {
            Some(answer) if answer.status == history::Status::Failed => Some(format!(
                "the job failed: {}",
                reply.field("failure").as_str().unwrap_or("no reason is given")
            )),
            Some(answer) => self.fault(row, answer, &answer_file),
            None if reply.cut_off => None,
            None => Some(format!("no answer: {}", reply.last_error())),
        };
        let proved = answer.as_ref().is_some_and(|answer| answer.status.is_proved());
        let job_seconds = reply.field("seconds").as_f64();
        let seconds = job_seconds.filter(|_| self.together).unwrap_or(reply.time.as_secs_f64());
        Ok(Outcome {
            file: row.file.clone(),
            proved: proved && wrong.is_none() && seconds <= self.time_limit.as_secs_f64(),
            seconds,
            job_seconds,
            peak_mib: attempt.expense.peak_mib,
            cost: answer.as_ref().and_then(Answer::cost),
            lower_bound: answer.as_ref().and_then(Answer::lower_bound),
            nodes: answer.and_then(|answer| answer.nodes),
            kills: attempt.kills,
            rival_seconds: row.rival_seconds,
            wrong,
        })
    }

    fn fault(&self, row: &Row, answer: &Answer, answer_file: &Path) -> Option<String> {
        row.contradiction(answer).or_else(|| {
            answer.cost()?;
            let checked = process::succeed(self.binary.command("check").arg(self.path(row)).arg(answer_file));
            checked.err().map(|error| format!("{error:#}"))
        })
    }

    fn describe(&self, outcome: &Outcome) -> String {
        if self.json {
            return json!(outcome).to_string();
        }
        let shown = |value: Option<String>| value.unwrap_or_else(|| "-".into());
        let cost = shown(outcome.cost.map(|cost| cost.to_string()));
        let nodes = shown(outcome.nodes.map(|nodes| nodes.to_string()));
        let rival = shown(outcome.rival_seconds.map(|seconds| format!("{seconds:.2} s")));
        let verdict = match &outcome.wrong {
            Some(fault) => format!("WRONG: {fault}"),
            None if outcome.proved => "proved".into(),
            None => format!("unproved, bound {}", shown(outcome.lower_bound.map(|bound| bound.to_string()))),
        };
        let kills = if self.kills > 0 { format!("{:>3} kills  ", outcome.kills) } else { String::new() };
        let Outcome { file, seconds, peak_mib, .. } = outcome;
        format!(
            "{file:32} {seconds:8.2} s {peak_mib:6.0} MiB  rival {rival:>9}  cost {cost:>11}  {nodes:>9} nodes  {kills}{verdict}"
        )
    }

    /// The table has an optimum or a bound for `compared` of them. A misspelt heading shows there.
    fn sum_up(&self, outcomes: &[Outcome], compared: usize) -> String {
        let limit = self.time_limit.as_secs_f64();
        let ours = outcomes.iter().map(|outcome| outcome.proved.then_some(outcome.seconds));
        let (proved, mean) = score(ours, limit);
        let (rival_proved, rival_mean) = score(outcomes.iter().map(|outcome| outcome.rival_seconds), limit);
        let (instances, wrong) =
            (outcomes.len(), outcomes.iter().filter(|outcome| outcome.wrong.is_some()).count());
        if self.json {
            return json!({"instances": instances, "proved": proved, "wrong": wrong, "compared": compared, "mean_seconds": mean})
                .to_string();
        }
        let rival = match rival_proved {
            0 => String::new(),
            _ => format!("the table's rival: {rival_proved} within {limit} s, mean {rival_mean:.3} s\n"),
        };
        let unknown = match instances - compared {
            0 => String::new(),
            count => format!(". The table has no optimum or bound for {count}"),
        };
        format!(
            "{rival}proved {proved} of {instances}, {wrong} wrong, shifted geometric mean {mean:.3} s{unknown}"
        )
    }
}

/// The number proved within the limit, and the geometric mean shifted by 1 s, with the others counted as the limit.
pub fn score(times: impl Iterator<Item = Option<f64>>, limit: f64) -> (usize, f64) {
    let times: Vec<_> = times.map(|time| time.filter(|&time| time <= limit)).collect();
    let logarithms: f64 = times.iter().map(|time| time.unwrap_or(limit).ln_1p()).sum();
    (times.iter().flatten().count(), (logarithms / times.len() as f64).exp_m1())
}

#[cfg(test)]
mod tests {
    #[test]
    fn late_and_unproved_runs_count_as_the_limit() {
        let (proved, mean) = super::score([Some(0.0), Some(9.0), None].into_iter(), 7.0);
        assert_eq!(proved, 1);
        assert!((mean - 3.0).abs() < 1e-9, "{mean}");
    }
}
