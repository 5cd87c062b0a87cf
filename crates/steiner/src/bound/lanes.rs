//! Sixteen numbers in one cache line, worked on with the widest vector instructions that the CPU has.
//!
//! All of this must be inlined into a [`vectorise`] block, or it runs without those instructions. An inner loop should
//! not `zip`: whether that is inlined is luck, and a call spills every vector register.

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};
use std::ops::{Add, Div, Mul, Sub};

pub const LANES: usize = 16;

/// Calls `$this.$method(simd, ...)`, compiled for the best instruction set that the CPU turns out to have.
macro_rules! vectorise {
    ($simd:ident, $call:expr) => {
        $simd.vectorize($crate::bound::lanes::once(#[inline(always)] || $call))
    };
    ($this:ident.$method:ident($($argument:expr),*)) => {
        match pulp::Arch::new() {
            #[cfg(target_arch = "x86_64")]
            pulp::Arch::V4(simd) => vectorise!(simd, $this.$method(simd, $($argument),*)),
            #[cfg(target_arch = "x86_64")]
            pulp::Arch::V3(simd) => vectorise!(simd, $this.$method(simd, $($argument),*)),
            #[cfg(target_arch = "aarch64")]
            pulp::Arch::Neon(simd) => vectorise!(simd, $this.$method(simd, $($argument),*)),
            _ => $this.$method(pulp::Scalar::new(), $($argument),*),
        }
    };
}
pub(crate) use vectorise;

/// Makes a closure's own kind `FnOnce`. Any other kind is called through a shim that may not be inlined.
#[inline(always)]
pub fn once<T, F: FnOnce() -> T>(closure: F) -> F {
    closure
}

/// An instruction set.
pub trait Simd: pulp::Simd {
    /// The sum of each of sixteen rows. A row's halves are added, and then its neighbouring lanes, three times over.
    /// All instruction sets keep to that order, so that a search takes the same way on any machine.
    #[inline(always)]
    fn sums(self, rows: &[Lanes; LANES]) -> Wide<Self> {
        let mut sums = Lanes::default();
        for (lane, Lanes(row)) in rows.iter().enumerate() {
            let pair = |at: usize| (row[at] + row[at + 8]) + (row[at + 1] + row[at + 9]);
            sums.0[lane] = (pair(0) + pair(2)) + (pair(4) + pair(6));
        }
        sums.get(self)
    }
}

impl Simd for pulp::Scalar {}

#[cfg(target_arch = "aarch64")]
impl Simd for pulp::aarch64::Neon {}

#[cfg(target_arch = "x86_64")]
impl Simd for pulp::x86::V3 {
    #[inline(always)]
    fn sums(self, rows: &[Lanes; LANES]) -> Wide<Self> {
        use std::arch::x86_64::__m256;
        let (avx, halves) = (self.avx, cast_slice::<Lanes, __m256>(rows));
        let mut partial = [__m256::zeroed(); 28];
        for row in 0..LANES {
            partial[row] = avx._mm256_add_ps(halves[2 * row], halves[2 * row + 1]);
        }
        for pair in 0..12 {
            let (a, b) = (partial[2 * pair], partial[2 * pair + 1]);
            partial[LANES + pair] =
                avx._mm256_add_ps(avx._mm256_shuffle_ps::<0x88>(a, b), avx._mm256_shuffle_ps::<0xdd>(a, b));
        }
        // Those shuffles stay within each half of a register.
        let mut sums = [__m256::zeroed(); 2];
        for pair in 0..2 {
            let (a, b) = (partial[24 + 2 * pair], partial[25 + 2 * pair]);
            sums[pair] = avx._mm256_add_ps(
                avx._mm256_permute2f128_ps::<0x20>(a, b),
                avx._mm256_permute2f128_ps::<0x31>(a, b),
            );
        }
        cast::<_, Lanes>(sums).get(self)
    }
}

#[cfg(target_arch = "x86_64")]
impl Simd for pulp::x86::V4 {
    #[inline(always)]
    fn sums(self, rows: &[Lanes; LANES]) -> Wide<Self> {
        let low = cast([0, 1, 2, 3, 4, 5, 6, 7, 16, 17, 18, 19, 20, 21, 22, 23]);
        let high = cast([8, 9, 10, 11, 12, 13, 14, 15, 24, 25, 26, 27, 28, 29, 30, 31]);
        let even = cast([0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30]);
        let odd = cast([1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31]);
        let mut partial = [Lanes::default(); 2 * LANES - 1];
        partial[..LANES].copy_from_slice(rows);
        for pair in 0..LANES - 1 {
            let (a, b) = (cast(partial[2 * pair]), cast(partial[2 * pair + 1]));
            let (first, second) = if pair < LANES / 2 { (low, high) } else { (even, odd) };
            partial[LANES + pair] = cast(self.avx512f._mm512_add_ps(
                self.avx512f._mm512_permutex2var_ps(a, first, b),
                self.avx512f._mm512_permutex2var_ps(a, second, b),
            ));
        }
        partial[2 * LANES - 2].get(self)
    }
}

/// Sixteen numbers in memory.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Lanes(pub [f32; LANES]);

/// Sixteen integers.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct WholeLanes(pub [i32; LANES]);

/// Sixteen numbers in registers.
#[derive(Clone, Copy)]
pub struct Wide<S>(S, Lanes);

impl Lanes {
    #[inline(always)]
    pub fn get<S: Simd>(&self, simd: S) -> Wide<S> {
        Wide(simd, *self)
    }

    #[inline(always)]
    pub fn set<S: Simd>(&mut self, value: Wide<S>) {
        *self = value.1;
    }
}

impl WholeLanes {
    /// Of the largest number that [`Wide::round`] makes.
    pub const BITS: u32 = 28;

    /// Adds the larger of `a` and `b` to each lane.
    #[inline(always)]
    pub fn add_larger<S: Simd>(&mut self, simd: S, a: &Self, b: &Self) {
        let (a, b): (&[S::i32s], &[S::i32s]) = (cast_slice(&a.0), cast_slice(&b.0));
        let sums: &mut [S::u32s] = cast_slice_mut(&mut self.0);
        for index in 0..LANES / S::I32_LANES {
            sums[index] =
                simd.add_u32s(sums[index], simd.transmute_u32s_i32s(simd.max_i32s(a[index], b[index])));
        }
    }

    #[inline(always)]
    pub fn sum(&self) -> i32 {
        let mut sum = 0;
        for lane in 0..LANES {
            sum += self.0[lane];
        }
        sum
    }
}

/// Applies an operation of [`Simd`] to each register of the operands.
macro_rules! each_register {
    ($first:ident, |$simd:ident, $own:ident $(, $other:ident)*| $operation:expr) => {{
        let (mut result, $simd) = ($first, $first.0);
        let registers: &mut [S::f32s] = cast_slice_mut(&mut result.1.0);
        for index in 0..registers.len() {
            let $own = registers[index];
            $(let $other = cast_slice::<f32, S::f32s>(&$other.1.0)[index];)*
            registers[index] = $operation;
        }
        result
    }};
}

impl<S: Simd> Wide<S> {
    #[inline(always)]
    pub fn splat(simd: S, value: f32) -> Self {
        Self(simd, Lanes([value; LANES]))
    }

    #[inline(always)]
    pub fn lanes(self) -> Lanes {
        self.1
    }

    #[inline(always)]
    pub fn min(self, other: Self) -> Self {
        each_register!(self, |simd, own, other| simd.min_f32s(own, other))
    }

    #[inline(always)]
    pub fn max(self, other: Self) -> Self {
        each_register!(self, |simd, own, other| simd.max_f32s(own, other))
    }

    /// `self * factor + term`.
    #[inline(always)]
    pub fn mul_add(self, factor: Self, term: Self) -> Self {
        each_register!(self, |simd, own, factor, term| simd.mul_add_e_f32s(own, factor, term))
    }

    /// Adds `term` in the lanes where `high` exceeds `low`.
    #[inline(always)]
    pub fn add_where_above(self, high: Self, low: Self, term: Self) -> Self {
        each_register!(self, |simd, own, high, low, term| {
            let mask = simd.greater_than_f32s(high, low);
            // The widest instructions can skip lanes for free. For the others, zeroing is cheaper than blending.
            if S::F32_LANES == LANES {
                simd.select_f32s(mask, simd.add_f32s(own, term), own)
            } else {
                simd.add_f32s(own, simd.select_f32s(mask, term, simd.splat_f32s(0.0)))
            }
        })
    }

    #[inline(always)]
    pub fn sum(self) -> f32 {
        let registers: &[S::f32s] = cast_slice(&self.1.0);
        let mut total = registers[0];
        for &register in &registers[1..] {
            total = self.0.add_f32s(total, register);
        }
        self.0.reduce_sum_f32s(total)
    }

    #[inline(always)]
    pub fn floor(mut self) -> Self {
        for lane in 0..LANES {
            self.1.0[lane] = self.1.0[lane].floor();
        }
        self
    }

    /// The nearest integers, for numbers from 0 to their `limits`, which are below 2^[`WholeLanes::BITS`].
    /// Anything else also gives an integer in that range.
    #[inline(always)]
    pub fn round(self, limits: &WholeLanes) -> WholeLanes {
        // Adding a float whose last bit stands for 64, or for 1, leaves the rounded number in the low bits.
        const COARSE: f32 = (1 << 29) as f32;
        const FINE: f32 = (3 << 22) as f32;
        let splat = |value| Lanes([value; LANES]).get(self.0);
        let within = self.max(splat(0.0)).min(splat((1 << WholeLanes::BITS) as f32));
        let coarse = within + splat(COARSE);
        let fine = within - (coarse - splat(COARSE)) + splat(FINE);
        let mut whole = WholeLanes::default();
        for lane in 0..LANES {
            let sixty_fours = coarse.1.0[lane].to_bits().wrapping_sub(COARSE.to_bits());
            let ones = fine.1.0[lane].to_bits().wrapping_sub(FINE.to_bits());
            whole.0[lane] = (sixty_fours << 6).wrapping_add(ones).min(limits.0[lane] as u32) as i32;
        }
        whole
    }
}

macro_rules! operator {
    ($trait:ident, $method:ident, $instruction:ident) => {
        impl<S: Simd> $trait for Wide<S> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                each_register!(self, |simd, own, other| simd.$instruction(own, other))
            }
        }
    };
}

operator!(Add, add, add_f32s);
operator!(Sub, sub, sub_f32s);
operator!(Mul, mul, mul_f32s);
operator!(Div, div, div_f32s);

#[cfg(test)]
mod tests {
    use super::*;

    /// The CPU picks one instruction set for all other tests.
    #[test]
    fn every_instruction_set_gives_the_same_answers() {
        check(pulp::Scalar::new());
        #[cfg(target_arch = "x86_64")]
        {
            pulp::x86::V3::try_new().into_iter().for_each(check);
            pulp::x86::V4::try_new().into_iter().for_each(check);
        }
    }

    fn check<S: Simd>(simd: S) {
        let rows: [Lanes; LANES] =
            std::array::from_fn(|row| Lanes(std::array::from_fn(|lane| (row * lane) as f32)));
        assert_eq!(simd.sums(&rows).lanes().0, std::array::from_fn(|row| 120.0 * row as f32));
        let uneven = rows.map(|row| Lanes(row.0.map(|value| (value + 0.1).sin().powi(9))));
        assert_eq!(simd.sums(&uneven).lanes().0, pulp::Scalar::new().sums(&uneven).lanes().0);
        let (counting, one) = (rows[1].get(simd), Wide::splat(simd, 1.0));
        assert_eq!(
            one.add_where_above(counting, Wide::splat(simd, 13.0), counting).sum(),
            16.0 + 14.0 + 15.0
        );

        let mut odd = Lanes([2.6; LANES]);
        odd.0[..5].copy_from_slice(&[f32::NAN, f32::INFINITY, -1.0, 1e20, f32::NEG_INFINITY]);
        let whole = odd.get(simd).round(&WholeLanes([100; LANES]));
        assert!((0..=100).contains(&whole.0[0]));
        assert_eq!(whole.0[1..6], [100, 0, 100, 0, 3]);
        let large = Wide::splat(simd, 16_777_215.0).round(&WholeLanes([1 << 27; LANES]));
        assert_eq!(large.0, [16_777_215; LANES]);
        let mut sums = WholeLanes([1; LANES]);
        sums.add_larger(simd, &counting.round(&WholeLanes([100; LANES])), &WholeLanes([14; LANES]));
        assert_eq!(sums.sum(), 16 + 15 * 14 + 15);
    }
}
