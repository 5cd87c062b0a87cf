use gridwise_pieces::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

const PIECES: usize = 3;
const VERTICES: u32 = 300;

fn contents(dice: &mut Pcg64) -> Vec<Contents> {
    let mut all = vec![Contents::default(); PIECES];
    let any = |dice: &mut Pcg64| dice.random_range(0..=MOST_COST) >> dice.random_range(0..60);
    for number in 0..VERTICES {
        let (own, ends) =
            (&mut all[dice.random_range(0..PIECES)], [0; 2].map(|_| dice.random_range(0..VERTICES)));
        let ends = if dice.random() { ends } else { [number, (number + 1) % VERTICES] };
        own.graph.edges.push(Edge { number, ends, cost: any(dice), length: dice.random() });
        let demands = [None, Some(Demand::Required), Some(Demand::Prize(any(dice))), Some(Demand::Root)];
        own.graph.sites.push(Site {
            vertex: number,
            demand: demands[dice.random_range(0..4)],
            is_group: dice.random(),
            is_protected: dice.random(),
            gate: None,
            trench: None,
            allowance: dice.random::<bool>().then(|| dice.random()),
        });
        let coordinates = [-0.0, 0.0, -179.9999999, 52.1234567, 1e300, 214.7483648, dice.random()];
        own.places.push((number, [0; 2].map(|_| coordinates[dice.random_range(0..coordinates.len())])));
        own.legend.numbers.push(number);
        own.legend
            .text
            .extend(format!("#map {{\"bends\":[{number},[[1.5,{}]]]}}\n", dice.random::<f64>()).bytes());
    }
    all
}

fn file(all: &[Contents]) -> Vec<u8> {
    let (facts, mut file) = (Facts { vertices: VERTICES, limit: Some(7), ..Facts::default() }, Vec::new());
    write(facts, [&Legend::default(); 2], all.len(), |piece| all[piece].clone(), &mut file).unwrap();
    file
}

fn read(file: &File, piece: usize) -> Result<Contents, Error> {
    Ok(Contents { graph: file.graph(piece)?, places: file.places(piece)?, legend: file.legend(piece)? })
}

#[test]
fn every_number_comes_back_with_all_its_bits() {
    for seed in 0..20 {
        let all = contents(&mut Pcg64::seed_from_u64(seed));
        let bytes = file(&all);
        let file = File::open(&bytes).unwrap();
        let found = Vec::from_iter((0..PIECES).map(|piece| read(&file, piece).unwrap()));
        assert_eq!((format!("{found:?}"), file.ensure_whole()), (format!("{all:?}"), Ok(())));
    }
}

/// A hash guards against damage, but anyone can make it fit.
#[test]
fn blocks_that_fit_their_hashes_may_be_anything() {
    let mut dice = Pcg64::seed_from_u64(0);
    let bytes = file(&contents(&mut dice));
    let whole = File::open(&bytes).unwrap();
    let (front, mut refused) = (MAGIC.len() + 8, 0);
    for _ in 0..3000 {
        let (mut bytes, (block, old)) = (bytes.clone(), &whole.blocks()[dice.random_range(1..=3 * PIECES)]);
        bytes[dice.random_range(block.clone())] = dice.random();
        let (new, at) =
            (blake3::hash(&bytes[block.clone()]), bytes.windows(32).position(|own| own == old).unwrap());
        bytes[at..at + 32].copy_from_slice(new.as_bytes());
        let hash = blake3::hash(&bytes[front + 32..whole.manifest_bytes()]);
        bytes[front..front + 32].copy_from_slice(hash.as_bytes());
        let file = File::open(&bytes).unwrap();
        refused += usize::from((0..PIECES).any(|piece| read(&file, piece).is_err()));
    }
    assert!(refused > 300, "{refused}");
}

#[test]
fn a_later_format_is_named() {
    let mut bytes = file(&[]);
    bytes[MAGIC.len()] += 1;
    assert_eq!(File::open(&bytes).err(), Some(Error::Format(FORMAT + 1)));
}

#[test]
fn a_list_is_gathered_from_pieces_that_interleave() {
    let mut list = vec![0; 100_000];
    let own = |piece| {
        Ok::<_, ()>((0..100_000).filter(|own| own / 7 % 50 == piece as u32).map(|own| (own, own)).collect())
    };
    assert_eq!(gather(&mut list, 50, own), Ok(()));
    assert!(list.into_iter().eq(0..100_000));
}
