use super::*;
use crate::access::{Authority, Kind, Step};

fn revoked(names: [&str; 2]) -> (FleetFile, [String; 2]) {
    let (mut authority, fleet, _) = Authority::generate(None, vec!["a".into()], &[]).unwrap();
    let lines = names.map(|name| {
        authority.add_user(name, api::Role::Reader, None).unwrap();
        authority.revoke(Kind::User, name, Step::Short).unwrap().remove(0)
    });
    (fleet, lines)
}

#[test]
fn sets_merge_in_any_order_and_take_nothing_from_another_authority() {
    let ((fleet, [ann, bob]), (_, [forged, _])) = (revoked(["ann", "bob"]), revoked(["cy", "di"]));
    let [one, other] = [(); 2].map(|()| Revocations::open(&fleet, None, true));
    one.learn(&ann);
    other.learn(&format!("{bob}\n{forged}\n"));
    assert!(other.count() == 1 && !one.includes(other.fingerprint()));
    one.learn(&other.text());
    assert!(one.includes(other.fingerprint()) && !other.includes(one.fingerprint()));
    other.learn(&one.text());
    assert_eq!((one.fingerprint(), one.count()), (other.fingerprint(), 2));
}

fn stored(text: String) -> Option<Stored> {
    Some(Stored { text, ..Stored::default() })
}

#[test]
fn damage_to_the_disk_costs_one_line() {
    let (fleet, lines) = revoked(["ann", "bob"]);
    let text = lines.join("\n");
    assert_eq!(Revocations::open(&fleet, stored(text.clone()), true).count(), 2);
    assert_eq!(Revocations::open(&fleet, stored(format!("?{}", &text[1..])), true).text().trim(), lines[1]);
}

#[test]
fn new_keys_make_only_those_peers_late_that_had_missed_a_revocation() {
    let keys = tempfile::tempdir().unwrap();
    let read = || FleetFile::read(&keys.path().join("fleet.toml")).unwrap();
    Authority::init(keys.path(), vec!["a".into()], &[]).unwrap();
    for step in [Step::Short, Step::Long, Step::Long] {
        Authority::change(keys.path(), |authority| authority.revoke(Kind::Machine, "old", step)).unwrap();
    }
    let text = read().revocations.join("\n");
    crate::access::rekey(keys.path(), &[]).unwrap();
    let is_late = |text| Revocations::open(&read(), stored(text), true).is_late();
    assert_eq!([text, String::new()].map(is_late), [false, true]);
}

#[test]
fn stolen_keys_leave_nothing_that_the_new_ones_believe() {
    let ((mut stolen, old, _), (new, _)) =
        (Authority::generate(None, vec!["a".into()], &[]).unwrap(), revoked(["ann", "bob"]));
    let line = stolen.revoke(Kind::User, "ann", Step::Short).unwrap().remove(0);
    let text = stolen.record(&Statement::ForNewKeys(line)).unwrap();
    assert!(Revocations::open(&old, stored(text.clone()), true).holds(&text));
    assert_eq!(Revocations::open(&new, stored(text), true).count(), 0);
}

#[test]
fn a_revocation_is_short_and_ends_every_credential_whatever_the_history_of_its_name() {
    let (mut authority, fleet, _) = Authority::generate(None, vec!["a".into()], &[]).unwrap();
    let revocations = Revocations::open(&fleet, None, false);
    for _ in 0..2 {
        let issue = |_| authority.add_user("ann", api::Role::Admin, None).unwrap().token;
        let tokens = Vec::from_iter((0..150).map(issue));
        let lines = authority.revoke(Kind::User, "ann", Step::Short).unwrap();
        assert!(lines.len() <= 2, "{} lines", lines.len());
        revocations.learn(&lines.join("\n"));
        for user in tokens.iter().map(|token| fleet.user(token).unwrap()) {
            revocations.meet_user(&user);
            assert!(revocations.holder(user.serial).is_some());
        }
    }
    assert_eq!(authority.add_machine("n1", None, Vec::new()).unwrap().revocations.len(), 2);
}

#[test]
fn a_site_that_lost_keys_had_added_moves_none_that_is_in_use() {
    let (mut authority, fleet, _) = Authority::generate(None, vec!["a".into()], &[]).unwrap();
    let revocations = Revocations::open(&fleet, None, true);
    for (site, time) in [("d", 2), ("c", 1), ("c", 3)] {
        revocations.learn(&authority.record(&Statement::SiteAdded(site.into(), Serial(time))).unwrap());
    }
    assert_eq!(Revocations::open(&fleet, stored(revocations.text()), true).sites.names, ["a", "d", "c"]);
}

#[test]
fn a_name_gets_no_credential_that_no_number_is_left_to_revoke() {
    let (mut authority, ..) = Authority::generate(None, vec!["a".into()], &[]).unwrap();
    let last = Holder { kind: Kind::User, name: "ann".into(), serial: Serial((1 << 43) - 9) };
    authority.record(&Statement::Revoked(last)).unwrap();
    assert!(authority.add_user("ann", api::Role::Admin, None).is_err());
}

#[test]
fn a_copy_is_late_only_if_its_original_was_or_damage_may_hide_that() {
    let (mut authority, fleet, _) = Authority::generate(None, vec!["a".into()], &[]).unwrap();
    let revoke = |step| authority.revoke(Kind::Machine, "old", step).unwrap().remove(0) + "\n";
    let in_time = [Step::Short, Step::Long, Step::Long].map(revoke).concat();
    let is_late = |text: &[u8]| {
        let copy =
            Stored { text: String::from_utf8_lossy(text).into(), is_whole: false, ..Stored::default() };
        let revocations = Revocations::open(&fleet, Some(copy), true);
        revocations.learn(&in_time);
        revocations.is_late()
    };
    assert!(!is_late(in_time.as_bytes()));
    let late = format!("missed 4398113619968\n{in_time}").into_bytes();
    for at in 0..late.len() {
        let mut flipped = late.clone();
        flipped[at] ^= 1;
        assert!(is_late(&flipped) && is_late(&late[..=at]), "{at}");
    }
}
