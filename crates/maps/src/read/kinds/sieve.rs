//! Decides once how each of a layer's columns is read, and then which features are there.

use super::answers::{self, ALL, Answer};
use super::blanks;
use super::census::{Census, FOLDER, Kinds};
use super::opened::Opened;
use super::question;
use super::reading::{Reading, Role, Says, flag};
use super::roles::{self, Setting};
use crate::error::{first_few, quote};
use crate::read::dates::Day;
use crate::read::gis::{Fields, Purpose};
use crate::read::ledger::Account;
use crate::read::schema::{Column, OURS, Schema};
use crate::read::sheet::renames::STATUS;
use crate::read::word::HIGHWAY;
use crate::{Budget, ImportError};

/// An attribute, and its value.
pub type Saying = (String, String);

pub enum Status {
    There,
    /// With each reason.
    Absent(Vec<Saying>),
    /// It counts as there, though this may mean otherwise.
    Assumed(Saying),
}

pub struct Sieve<'a> {
    pub schema: Option<&'static Schema>,
    /// The layer's, in lower case.
    pub headings: Vec<String>,
    readings: Vec<Reading<'a>>,
    opened: Opened,
    purpose: Purpose,
    kinds: Kinds<'a>,
    /// Whether the user has said anything of this layer.
    is_answered: bool,
}

fn schema_of(census: &Census, purpose: Purpose) -> Option<&'static Schema> {
    let headings = Vec::from_iter(census.columns.keys().map(String::as_str));
    Schema::of(purpose, &headings, |heading, is_it| census.columns[heading].all().any(is_it))
}

/// Whatever was given up was laid first, so the day of that does not speak against its end.
fn is_vouched_for(said: &[(&Reading, String, Says)]) -> bool {
    let has_ended = said.iter().any(|(own, text, says)| *says == Says::NotThere && own.ends(text));
    said.iter().any(|(own, _, says)| *says == Says::There && !(has_ended && matches!(own.role, Role::Done)))
}

impl<'a> Sieve<'a> {
    /// Any question goes to the ledger, and what it is about counts as there meanwhile. Features without `fields` are not judged.
    /// `whole` gives all that a feature has.
    pub fn new<'f, T: Sync>(
        features: &'f [T],
        fields: impl Fn(&'f T) -> Option<Fields> + Sync,
        whole: impl Fn(&'f T) -> Fields + Sync,
        metres: impl Fn(&'f T) -> Option<f64> + Sync,
        setting: Setting<'a>,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let Setting { purpose, hints, account, .. } = setting;
        let today = hints.as_of.unwrap_or_else(Day::today);
        let kinds = Kinds { today, named: answers::named(setting.answers()) };
        let mut census = Census::of(features, &fields, &kinds, budget)?;
        let opened = Opened::of(&census, schema_of(&census, purpose), setting);
        let fields = |own| fields(own).map(|own| opened.flat(own));
        if !opened.headings().is_empty() {
            let before = std::mem::replace(&mut census, Census::of(features, &fields, &kinds, budget)?);
            opened.mark(&before, &mut census);
        }
        answers::find_values(setting.answers(), &mut census, features, &fields, &kinds);
        let schema = schema_of(&census, purpose);
        let mut sieve = Self {
            schema: schema.filter(|own| !own.is_asked_about),
            headings: census.columns.keys().cloned().collect(),
            readings: Vec::new(),
            opened: Opened::default(),
            purpose,
            kinds,
            is_answered: false,
        };
        blanks::add_columns(&mut census, features, whole, &sieve.kinds, setting);
        sieve.bind(&census, setting);
        if setting.is_own_list && schema.is_none() {
            let is_ours = |own: &Reading| matches!(own.role, Role::Status) && !setting.is_chosen;
            sieve.readings.retain(|own| own.answer.is_some() || own.is_in_doubt || is_ours(own));
        }
        let takes_all = setting.is_chosen
            || setting.answers().any(|own| own.1 == ALL)
            || (purpose == Purpose::Cables && hints.columns.choice(STATUS, |_| false).is_some());
        let clashes = match purpose == Purpose::Cables && !sieve.is_answered && !takes_all {
            true => sieve.clashes(features.iter().filter_map(&fields)),
            false => Vec::new(),
        };
        let is_open = |own: &&Reading| {
            let Some(values) = census.columns.get(&own.heading) else { return false };
            let all = values.all().chain((values.filled < census.features).then_some(""));
            let mut unknown = all.filter(|value| own.says(value, purpose, today) == Says::Unknown);
            let is_free = sieve.schema.is_some_and(|schema| {
                schema.has_free_tags && !roles::is_added(&own.heading, &census, schema, purpose)
            }) && (purpose, &*own.heading) != (Purpose::Cables, STATUS)
                && !matches!(own.role, Role::Published(_) | Role::Unread | Role::OwnClass);
            let is_settled = sieve.is_answered || takes_all || is_free;
            unknown.any(|value| !is_settled || own.insists(value))
                || clashes.contains(&&*own.heading)
                || own.is_in_doubt
        };
        let open = Vec::from_iter(sieve.readings.iter().filter(is_open));
        let question = |open: &[&Reading]| {
            question::of(open, &census, features, &fields, &metres, (purpose, &setting.name()), &sieve.kinds)
        };
        if open.is_empty() {
            sieve.say(&census, account);
            blanks::compare(&sieve.readings, &census, sieve.is_answered || takes_all, question, setting);
        } else {
            account.ask(question(&open));
        }
        // What nothing reads says nothing of a road or a site, and they are many.
        sieve.readings.retain(|own| {
            purpose == Purpose::Cables
                || own.answer.is_some()
                || !matches!(own.role, Role::Unread | Role::Label)
        });
        Ok(Self { opened, ..sieve })
    }

    fn bind(&mut self, census: &Census, setting: Setting<'a>) {
        let Setting { purpose, hints, account, .. } = setting;
        let named = match purpose {
            Purpose::Sites => None,
            _ => hints.columns.choice(STATUS, |own| census.columns.contains_key(own)).flatten(),
        };
        let is_of_candidates = purpose == Purpose::Roads && setting.is_own_list;
        let asks_again = !setting.are_exchanges && !setting.answers().any(|own| own.1 == ALL);
        named.into_iter().for_each(|heading| account.has_named(heading));
        for (heading, values) in &census.columns {
            let role = match named {
                Some(own) if own == heading => Some(Role::of_works(heading).unwrap_or(Role::Status)),
                _ if values.is_blank => blanks::role(heading, purpose),
                _ => roles::of(heading, census, self.schema, setting, self.kinds.today),
            };
            // The code 1 of a status is not the 1 under `abandoned`.
            let takes_bare = |value: &str| match role {
                Some(Role::Status | Role::Class | Role::OwnClass) => value != ALL,
                Some(Role::Done | Role::Ended | Role::Unbuilt) => named.is_some() || flag(value).is_none(),
                _ => heading == FOLDER,
            };
            let (given, has_blanks) = (setting.answers(), values.filled < census.features);
            let answer = Answer::of(
                given,
                (heading, values),
                has_blanks,
                takes_bare,
                (answers::flag(purpose), account),
            );
            // A line with no status is ordinary.
            let is_ordinary =
                values.is_blank && matches!(role, Some(Role::Status)) && purpose != Purpose::Sites;
            let is_in_doubt = answer.would_keep_nothing() && asks_again && !is_ordinary;
            let answer = Some(answer).filter(|own| own.is_met);
            let is_overruled = named.is_some_and(|own| own != heading)
                && !is_in_doubt
                && answer.is_none()
                && (purpose == Purpose::Cables || matches!(role, Some(Role::Status)));
            if let Some(role) =
                role.or((answer.is_some() || is_in_doubt).then_some(Role::Unread)).filter(|_| !is_overruled)
            {
                let blank = match role {
                    Role::Done => Reading::blank_of_done(values, setting.is_of_notes, self.kinds.today),
                    _ => Says::Nothing,
                };
                self.readings.push(Reading {
                    heading: heading.clone(),
                    role,
                    answer,
                    blank,
                    is_in_doubt,
                    is_of_candidates,
                });
            }
        }
        self.is_answered = self.readings.iter().any(|own| own.answer.is_some());
        // Whoever says which status counts does not mean `maintenance_status` too.
        let is_status = |own: &Reading| matches!(own.role, Role::Status);
        if self
            .readings
            .iter()
            .any(|own| is_status(own) && own.answer.as_ref().is_some_and(|own| own.has_heading))
        {
            self.readings.retain(|own| {
                !is_status(own) || own.answer.is_some() || own.is_in_doubt || own.heading == STATUS
            });
        }
        // A road may have these among tags that are unpacked later.
        let statuses =
            OURS.headings.status.iter().filter(|_| named.is_none()).map(|own| (&**own, Role::Status));
        for (heading, role) in [(HIGHWAY, Role::Class)].into_iter().chain(statuses) {
            if purpose == Purpose::Roads && self.readings.iter().all(|own| own.heading != heading) {
                self.readings.push(Reading {
                    heading: heading.into(),
                    role,
                    answer: None,
                    blank: Says::Nothing,
                    is_in_doubt: false,
                    is_of_candidates,
                });
            }
        }
    }

    /// The columns of which one calls some cable built, and another not.
    fn clashes(&self, cables: impl Iterator<Item = Fields>) -> Vec<&str> {
        let mut found = Vec::new();
        let is_telling = |own: &&Reading| !matches!(own.role, Role::Unread | Role::Label);
        for fields in cables.take_while(|_| self.readings.iter().filter(is_telling).nth(1).is_some()) {
            let said = self.said(|heading| fields.text(&[heading]));
            let is_sure = |says| [Says::There, Says::NotThere].contains(&says);
            if is_vouched_for(&said) && said.iter().any(|own| own.2 == Says::NotThere) {
                found.extend(said.iter().filter(|own| is_sure(own.2)).map(|own| &*own.0.heading));
                found.sort_unstable();
                found.dedup();
            }
        }
        found
    }

    fn said(&self, value: impl Fn(&str) -> Option<String>) -> Vec<(&Reading<'a>, String, Says)> {
        let say = |own: &Reading| {
            let text = value(&own.heading).unwrap_or_default();
            let says = own.says(self.kinds.of(&own.heading, &text), self.purpose, self.kinds.today);
            (says != Says::Nothing).then_some((text, says))
        };
        self.readings.iter().filter_map(|own| say(own).map(|(text, says)| (own, text, says))).collect()
    }

    /// Of the feature that has this `value` under each heading.
    pub fn status(&self, value: impl Fn(&str) -> Option<String>) -> Status {
        let members = self.opened.members(&value);
        let said = self.said(|heading| value(heading).or_else(|| members.text(&[heading])));
        let saying = |(own, text, _): &(&Reading, String, Says)| (own.heading.clone(), text.clone());
        let reasons = |(own, text, _): &(&Reading, String, Says)| {
            // Of a list of statuses, each that tells.
            let items = Fields::items(text).into_iter().filter(|item| OURS.is_unbuilt(item));
            let mut items = Vec::from_iter(
                items.filter(|item| own.says(item, self.purpose, self.kinds.today) == Says::NotThere),
            );
            items.extend(items.is_empty().then_some(&**text));
            Vec::from_iter(items.into_iter().map(|item| (own.heading.clone(), item.to_owned())))
        };
        let against = Vec::from_iter(said.iter().filter(|own| own.2 == Says::NotThere).flat_map(reasons));
        let is_vouched_for = is_vouched_for(&said);
        // Two statuses that disagree were asked about, and the user has said to take what is in doubt.
        if self.purpose == Purpose::Cables && is_vouched_for && !self.is_answered && !against.is_empty() {
            return Status::Assumed(against[0].clone());
        } else if !against.is_empty() {
            return Status::Absent(against);
        }
        let is_doubt = |own: &&(&Reading, String, Says)| {
            own.2 == Says::Unknown
                && (!matches!(own.0.role, Role::Unread | Role::OwnClass) || OURS.mentions_unbuilt(&own.1))
        };
        let lacking = || {
            let status = self.readings.iter().find(|own| own.heading == STATUS && !is_vouched_for)?;
            Some((status.heading.clone(), String::new())).filter(|_| self.purpose == Purpose::Cables)
        };
        let doubt = said.iter().find(is_doubt).filter(|_| !is_vouched_for).map(saying);
        doubt.or_else(lacking).map_or(Status::There, Status::Assumed)
    }

    /// Whether one of these reasons says that a feature is not there at all. The others are the user's choice.
    pub fn denies(&self, reasons: &[Saying]) -> bool {
        reasons.iter().any(|(heading, text)| {
            let mut readings = self.readings.iter().filter(|own| own.heading == *heading);
            readings.any(|own| own.denies(self.kinds.of(heading, text), self.purpose, self.kinds.today))
        })
    }

    /// Whether it can leave anything out.
    pub fn is_idle(&self) -> bool {
        self.readings.is_empty()
    }

    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    /// The schema's columns that the layer has, each with its heading there.
    pub fn published(&self) -> impl Iterator<Item = (&str, &'static Column)> {
        self.headings.iter().filter_map(|own| Some((&**own, self.schema?.column(own)?)))
    }

    /// Those that decide what is there.
    pub fn read_headings(&self) -> impl Iterator<Item = &str> {
        let records = self.opened.headings().iter().filter(|_| !self.is_idle());
        self.readings.iter().map(|own| &own.heading).chain(records).map(String::as_str)
    }

    fn say(&self, census: &Census, account: Account) {
        if let Some(schema) = self.schema {
            account.say(format!("its schema is that of {}", schema.name));
        }
        let words = |own: &Reading| {
            let values = census.columns.get(&own.heading)?.counts.iter();
            let values = first_few(values.map(|(value, count)| format!("{} ({count})", quote(value))));
            Some(format!("{} with {values}", quote(&own.heading)))
        };
        let is_read = |own: &&Reading| {
            own.answer.is_some()
                || !matches!(
                    own.role,
                    Role::Unread | Role::Label | Role::Class | Role::OwnClass | Role::Published(_)
                )
        };
        let read = first_few(self.readings.iter().filter(is_read).filter_map(words));
        match (self.purpose, read.is_empty()) {
            (Purpose::Cables, false) => account.say(format!("whether cable is built is read from {read}")),
            (Purpose::Cables, true) if census.features > 0 && self.published().next().is_none() => account
                .say(format!(
                    "no column is taken for a status, so all its cables ({}) count as built",
                    census.features
                )),
            (purpose, false) => account.say(format!("which {}s count is read from {read}", purpose.noun())),
            _ => {}
        }
    }
}
