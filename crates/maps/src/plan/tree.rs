//! A plan carries its tree as the numbers of its edges, such as `1-5 9`. They mean something only in the instance that it names.

use super::atlas::Atlas;
use super::drawing::Drawing;
use super::items::amount;
use crate::amounts::decimal;
use api::Answer;
use rayon::prelude::*;
use std::fmt::Write;

pub fn write(mut edges: Vec<usize>) -> String {
    edges.par_sort_unstable();
    let add = |mut text: String, run: &[usize]| {
        _ = match run {
            [first, .., last] => write!(text, "{first}-{last} "),
            _ => write!(text, "{} ", run[0]),
        };
        text
    };
    let mut text =
        String::from_par_iter(edges.par_chunk_by(|one, next| one + 1 == *next).fold(String::new, add));
    text.pop();
    text
}

/// `None` unless they are in order, and none is above `most`.
fn read(text: &str, most: usize) -> Option<Vec<usize>> {
    let mut edges = Vec::new();
    for run in text.split_whitespace() {
        let (first, last) = run.split_once('-').unwrap_or((run, run));
        let (first, last) = (first.parse().ok()?, last.parse().ok()?);
        (edges.last() < Some(&first) && last <= most).then(|| edges.extend(first..=last))?;
    }
    Some(edges)
}

impl Drawing {
    /// What its instance was called, if it names one.
    pub fn instance_name(&self) -> Option<String> {
        self.head.text(&["instance"]).and(self.head.text(&["name"]))
    }

    /// The name and the cost that it states, if it names no instance.
    pub fn unsealed_answer(&self) -> Option<Answer> {
        let cost = amount(&self.head, "cost").filter(|_| self.head.text(&["instance"]).is_none())?;
        let name = self.head.text(&["name"]).unwrap_or_default();
        Some(Answer { name, cost: decimal(&cost), ..Answer::default() })
    }
}

impl Atlas {
    /// Those that a plan lists, counted from 0, if this instance has so many.
    pub(super) fn numbers_of(&self, plan: &Drawing) -> Option<Vec<u32>> {
        let numbers =
            read(&plan.head.text(&["tree"]).unwrap_or_default(), self.instance.graph().edges().len())?;
        numbers.into_iter().map(|edge| (edge as u32).checked_sub(1)).collect()
    }

    /// The answer that a plan was drawn from, if that was about this instance.
    pub fn answer_of(&self, plan @ Drawing { head, .. }: &Drawing) -> Option<Answer> {
        let instance = head.text(&["instance"]).filter(|hash| hash == self.instance.hash())?;
        let stated = |name| amount(head, name).as_ref().and_then(decimal);
        let listed = |edge| {
            let (from, to, cost) = self.instance.tolls().net(edge);
            Some((from, to, decimal(&cost)?))
        };
        let edges = self.solved.stated_edges(&self.numbers_of(plan)?);
        let edges = edges.into_iter().map(listed).collect::<Option<_>>()?;
        Some(Answer {
            name: head.text(&["name"]).unwrap_or_default(),
            instance: Some(instance),
            status: serde_json::from_value(head.text(&["status"])?.into()).ok()?,
            cost: stated("cost"),
            lower_bound: stated("lower_bound"),
            edges: stated("cost").map(|_| edges),
            rounded: head.text(&["rounded"]).and_then(|json| serde_json::from_str(&json).ok()),
            ..Answer::default()
        })
    }
}
