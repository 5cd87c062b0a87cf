use gridwise_packing::{Census, Error, Size, pack, size, unpack};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use std::fmt::Write;

/// What lines are made of, rightly and wrongly.
#[rustfmt::skip]
const PIECES: &[&[u8]] = &[
    b"E ", b"DD ", b"T ", b"G ", b"TP ", b"tp", b"t", b"p", b"#", b"#map {\"at\":[", b"\"id\":\"a", b"\n", b"\n", b"\r\n", b"\r",
    b" ", b" ", b"\t", b",", b":", b"[", b"-", b"+", b".", b"e5", b"0", b"00", b"1", b"7", b"10", b"123456", b"99999999",
    b"999999999", b"1000000000", b"999999999999999999", b"9223372036854775808", b"\x01", b"\xfd", b"\xfe", b"\xff", b"\0",
];

fn number(dice: &mut Pcg64) -> String {
    let digits = |dice: &mut Pcg64| {
        let length = *[1, 1, 2, 3, 7, 8, 9, 10, 18, 19].choose(dice).unwrap();
        String::from_iter((0..length).map(|_| char::from(*b"00159".choose(dice).unwrap())))
    };
    match dice.random_range(0..5) {
        0 => format!("{}.{}", digits(dice), digits(dice)),
        1 => format!("-{}.{}", dice.random_range(0..3), digits(dice)),
        2 => digits(dice),
        _ => dice.random_range(0..20).to_string(),
    }
}

fn jumble(dice: &mut Pcg64) -> Vec<u8> {
    let mut text = Vec::new();
    for _ in 0..dice.random_range(0..60) {
        let ([a, b, c], end) = ([(); 3].map(|()| number(dice)), ["\n", "\r\n"].choose(dice).unwrap());
        let line = match dice.random_range(0..9) {
            0 => format!("E {a} {b} {c}{end}"),
            1 => format!("DD {a} {b} {c}{end}"),
            2 => format!("TP {a} {b}{end}"),
            3 => format!("{} {a}{end}", ["T", "G"].choose(dice).unwrap()),
            4 => format!("#map {{\"{}\":[{a},{b},{b},\"x{c}\"]}}{end}", dice.random_range('a'..='z')),
            _ => {
                (0..dice.random_range(1..6)).for_each(|_| text.extend(*PIECES.choose(dice).unwrap()));
                continue;
            }
        };
        text.extend(line.bytes());
    }
    text
}

/// A grid with shuffled numbers, shuffled edges and costs that follow their lengths, and a name and a place for each corner.
/// It draws no random number, so that it stays the same whatever the library does.
fn map(side: u64) -> Vec<u8> {
    let noise = |seed: u64| u64::from(blake3::hash(&seed.to_le_bytes()).as_bytes()[0]);
    let shuffled = |count: u64| {
        let mut all = Vec::from_iter(0..count);
        all.sort_by_cached_key(|one| *blake3::hash(&one.to_be_bytes()).as_bytes());
        all
    };
    let corners = shuffled(side * side);
    let mut numbers = vec![0; corners.len()];
    (1..).zip(&corners).for_each(|(number, &corner)| numbers[corner as usize] = number);
    let at = |corner: u64| [corner % side * 900 + noise(corner), corner / side * 600 + noise(!corner)];
    let degrees =
        |corner| format!("{} {}", (6e7 + at(corner)[0] as f64) / 1e7, (5e8 + at(corner)[1] as f64) / 1e7);
    let mut text = String::from("SECTION Comment\n");
    for &corner in &corners {
        let (id, at) = (169_000_000 + corner * 3, degrees(corner).replace(' ', ","));
        writeln!(text, "#map {{\"site\":{{\"id\":\"a{id}\",\"name\":\"a{id}\",\"at\":[{at}]}}}}").unwrap();
    }
    text += "END\nSECTION Graph\n";
    for (from, to) in
        shuffled(2 * side * (side - 1)).into_iter().map(|it| (it / 2, it / 2 + [1, side][it as usize % 2]))
    {
        let [x, y] = [0, 1].map(|axis| at(from)[axis].abs_diff(at(to)[axis]));
        let cost = (x * x * 41 / 100 + y * y).isqrt() as f64 / 100.0;
        writeln!(text, "E {} {} {cost}", numbers[from as usize], numbers[to as usize]).unwrap();
    }
    text += "END\nSECTION Terminals\nT 1\nG 2\r\nTP 3 1.50\nEND\nSECTION Coordinates\n";
    (1..)
        .zip(&corners)
        .for_each(|(number, &corner)| writeln!(text, "DD {number} {}", degrees(corner)).unwrap());
    (text + "END\nEOF").into_bytes()
}

#[track_caller]
fn comes_back(text: &[u8]) -> Vec<u8> {
    let packed = pack(text).unwrap();
    assert!(
        unpack(&packed).is_ok_and(|back| back == text),
        "{}",
        text[..text.len().min(4000)].escape_ascii()
    );
    packed
}

#[test]
fn any_text_comes_back() {
    (0..3000).for_each(|seed| _ = comes_back(&jumble(&mut Pcg64::seed_from_u64(seed))));
}

#[test]
fn so_does_one_of_many_blocks_and_runs() {
    let mut dice = Pcg64::seed_from_u64(0);
    let jumbles = Vec::from_iter((0..50).map(|_| jumble(&mut dice)));
    let pieces = Vec::from_iter((0..20_000).map(|_| &jumbles.choose(&mut dice).unwrap()[..]));
    comes_back(&pieces.concat());
    for line in [&b"\x01"[..], b"#", b"#:1", b"\n", b"G 1\n", b"#:1234567\n"] {
        comes_back(&line.repeat((1 << 20) + 1));
    }
}

#[test]
fn every_length_of_number_comes_back() {
    let near_tens = (0..19).flat_map(|power| [10u64.pow(power) - 1, 10u64.pow(power), 10u64.pow(power) + 1]);
    let numbers = near_tens.chain((0..100_000_000).step_by(997));
    comes_back(
        String::from_iter(numbers.map(|it| format!("E {it} 1 0.{:09}\n", it % 1_000_000_000))).as_bytes(),
    );
}

#[test]
fn a_map_takes_under_half_of_what_zstd_makes_of_it_whatever_its_line_ends() {
    let text = map(150);
    let with_returns = String::from_utf8_lossy(&text).replace('\n', "\r\n").into_bytes();
    let zstd = zstd::bulk::compress(&text, 3).unwrap().len();
    for text in [text, with_returns] {
        let packed = comes_back(&text).len();
        assert!(2 * packed < zstd, "{packed} against {zstd}");
    }
}

/// Never write this file anew: peers' disks hold the like.
const FORMAT_1: &[u8] = include_bytes!("../formats/map-1.bin");

#[test]
fn format_1_is_read() {
    assert!(unpack(FORMAT_1).unwrap() == map(20));
}

/// A job's id hashes its packed file. A release that packs otherwise must still find the job of a retry across the
/// upgrade, in `crates/peer/src/http/retries.rs`.
#[test]
fn a_file_is_packed_as_release_0_4_packed_it() {
    assert!(pack(&map(20)).unwrap() == FORMAT_1);
}

#[test]
fn a_later_format_is_named() {
    assert!(matches!(unpack(b"GWPK\x02"), Err(Error::Format(2))));
}

#[test]
fn damage_gives_the_text_or_an_error() {
    let mut dice = Pcg64::seed_from_u64(0);
    for round in 0..200 {
        let text = if round % 10 == 0 { map(6) } else { jumble(&mut dice) };
        let whole = pack(&text).unwrap();
        assert!(unpack(&whole[..dice.random_range(0..whole.len())]).is_err());
        for _ in 0..200 {
            let (mut packed, at) = (whole.clone(), dice.random_range(0..whole.len()));
            match dice.random_range(0..4) {
                0 => packed[at] ^= 1 << dice.random_range(0..8),
                1 => packed[at] = *[0, 1, 8, 0x7f, 0x80, 0xff].choose(&mut dice).unwrap(),
                2 => _ = packed.splice(at..at, [0xff; 9][..dice.random_range(1..10)].to_vec()),
                _ => packed[at..whole.len().min(at + 12)].shuffle(&mut dice),
            }
            if size(&packed).is_ok_and(|size| size.bytes < 1 << 24) {
                assert!(unpack(&packed).ok().is_none_or(|back| back == text));
            }
        }
    }
}

#[test]
fn a_map_of_many_pieces_comes_back_or_is_found_damaged() {
    let (text, mut dice) = (map(240), Pcg64::seed_from_u64(0));
    assert!(text.len() > 6 << 20);
    let whole = comes_back(&text);
    assert!(unpack(&[&whole[..], &[0; 100]].concat()).unwrap() == text);
    // Here most of the packed bytes say where the pieces lie.
    let text = [b"#".repeat(999), b"\nDD 1 1 1\n".to_vec()].concat().repeat(2200);
    let whole = comes_back(&text);
    for at in (0..whole.len()).step_by(3) {
        let mut packed = whole.clone();
        packed[at] ^= 1 << dice.random_range(0..8);
        assert!(unpack(&whole[..at]).is_err());
        if size(&packed).is_ok_and(|size| size.bytes < 1 << 24) {
            assert!(unpack(&packed).ok().is_none_or(|back| back == text));
        }
    }
}

/// A peer sets memory aside by the header.
#[test]
fn a_header_that_understates_is_refused() {
    let header_of = |text: &[u8]| {
        let (packed, digest) = (pack(text).unwrap(), blake3::hash(text));
        (packed.windows(32).position(|bytes| bytes == digest.as_bytes()).unwrap(), packed)
    };
    for line in ["DD 1 1 1\n", "TP 1 1\n", "E 1 1 1\n", "#1234567", "x"] {
        let (length, packed) = header_of(line.repeat(100_000).as_bytes());
        for claimed in [vec![b'x'; 100_000 * line.len() - 1], line.repeat(10).into_bytes()] {
            let (claimed_length, claimed) = header_of(&claimed);
            assert!(unpack(&[&claimed[..claimed_length], &packed[length..]].concat()).is_err());
        }
    }
}

#[test]
fn prizes_are_counted_however_the_text_is_cut() {
    for seed in 0..3000 {
        let mut dice = Pcg64::seed_from_u64(seed);
        let text = Vec::from_iter(
            (0..dice.random_range(0..80)).map(|_| *b"tTtpPp  \t\n\n\rx".choose(&mut dice).unwrap()),
        );
        let lines = text.split_inclusive(|byte| b"\n\r".contains(byte)).map(<[u8]>::trim_ascii_start);
        let is_prize = |line: &&[u8]| {
            line.len() > 2 && line[..2].eq_ignore_ascii_case(b"tp") && line[2].is_ascii_whitespace()
        };
        let mut census = Census::default();
        text.chunks(dice.random_range(1..9)).for_each(|piece| census.count(piece));
        assert_eq!(census.size(), Size::of(&text), "{}", text.escape_ascii());
        assert_eq!(census.size().prizes, lines.filter(is_prize).count() as u64, "{}", text.escape_ascii());
    }
}
