//! Runs the kernel's own source on upper bounds in place of numbers, with a `column` that asserts
//! at every step what the real one needs to be exact. The kernel never branches on its data, so
//! one run covers every input.
// The lints would ask the shared source for changes that suit only this copy.
#![allow(clippy::duplicate_mod, clippy::redundant_closure)]

use super::limbs::{self, MODULUS, RADIX};

#[path = "arithmetic.rs"]
mod arithmetic;
#[path = "rounds.rs"]
mod rounds;

const UNIT: f64 = RADIX / 2.0;

mod column {
    use super::{RADIX, UNIT};

    /// The largest magnitude of an integer.
    pub type V = f64;

    /// Covers the rounding of the bounds themselves, where they are too large to be exact.
    const SLACK: f64 = 1.0 + 1e-9;

    #[derive(Clone, Copy)]
    pub struct Column {
        high: V,
        pub low: V,
    }

    impl Column {
        pub fn zero() -> Self {
            Self { high: 0.0, low: 0.0 }
        }

        pub fn mac(&mut self, a: V, b: V) {
            self.raise(a * b);
            self.add(UNIT);
        }

        pub fn mac_from_memory(&mut self, a: V, b: &V) {
            self.mac(a, *b);
        }

        pub fn add(&mut self, x: V) {
            self.low = add(self.low, x);
        }

        pub fn mac_and_settle(&mut self, a: V, b: V) {
            let (sum, old) = (a * b + self.low, self.low);
            self.raise(sum);
            self.low = UNIT + rounding(sum).ceil();
            add(old, self.low);
        }

        pub fn take_carry(&mut self) -> V {
            (std::mem::take(&mut self.high) / RADIX).ceil()
        }

        pub fn divide(self, divisor: f64) -> (V, V) {
            let sum = self.high + self.low;
            let quotient = sum / divisor * SLACK;
            let reciprocal_error = (1.0 / divisor).mul_add(divisor, -1.0).abs();
            let error =
                0.5 + rounding(sum) / divisor + quotient * reciprocal_error + rounding(quotient);
            let remainder = (error * divisor * SLACK).ceil();
            // What is left of `high`, before `low` is added, must be exact too.
            add(remainder, self.low);
            ((quotient + error).ceil(), remainder)
        }

        fn raise(&mut self, by: f64) {
            self.high = (self.high + by + UNIT) * SLACK;
            assert!(self.high < 4.0 * UNIT * UNIT, "a high of {} units", self.high / UNIT / UNIT);
        }
    }

    /// The most that a number up to `x` loses in becoming a double.
    fn rounding(x: f64) -> f64 {
        let x = x * SLACK;
        (x.next_up() - x) / 2.0
    }

    pub fn splat(x: f64) -> V {
        assert_eq!(x.fract(), 0.0);
        x.abs()
    }

    pub fn zero() -> V {
        0.0
    }

    pub fn add(a: V, b: V) -> V {
        assert!(a + b < 8.0 * UNIT, "a sum of {} units", (a + b) / UNIT);
        a + b
    }
}

#[test]
fn every_step_is_exact_for_every_input() {
    if !crate::Kernel::Avx2.is_supported() {
        return;
    }
    let input = [UNIT, UNIT, UNIT, UNIT, (MODULUS[4] / 2.0).ceil() + 2.0];
    let mut states = [[input; 4]];
    // SAFETY: the processor has the kernel's features.
    unsafe { rounds::Tables::new().permute(&mut states, 4) };
    for word in states[0] {
        // The lower limbs are worth at most four of the last.
        assert!(word[4] + 8.0 < MODULUS[4], "too large for `to_integer`");
    }
}
