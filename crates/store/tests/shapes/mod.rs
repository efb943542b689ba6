//! Streams of keys in every shape that an ordered index finds hard.

use forkwood_trees::Field;
use rand::{Rng, SeedableRng, rngs::StdRng};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyShape {
    Random,
    Ascending,
    Descending,
    /// Sixteen shared 192-bit prefixes.
    Clustered,
    /// Each key shares a prefix of any length with an earlier one, and may end in zeros or ones.
    Nested,
    /// Most keys are one of a few values.
    Repeated,
}

pub struct Keys {
    pub rng: StdRng,
    shape: KeyShape,
    count: u64,
    /// Whether keys take all 32 bytes, and crowd below the largest.
    is_wide: bool,
    /// A sample of the keys so far.
    earlier: Vec<Field>,
}

impl KeyShape {
    pub const ALL: [Self; 6] = [
        Self::Random,
        Self::Ascending,
        Self::Descending,
        Self::Clustered,
        Self::Nested,
        Self::Repeated,
    ];

    pub fn keys(self, seed: u64) -> Keys {
        let mut rng = StdRng::seed_from_u64(seed);
        let earlier = (0..16).map(|_| in_field(rng.random())).collect();
        Keys { rng, shape: self, count: 0, is_wide: false, earlier }
    }
}

impl Keys {
    /// From now on the keys are those of a tree that takes any 32 bytes.
    pub fn widen(&mut self) {
        self.is_wide = true;
        for (key, ones) in self.earlier.iter_mut().zip([32, 31, 30, 24, 8, 5, 4, 4, 1, 0, 0, 0]) {
            let mut bytes: [u8; 32] = self.rng.random();
            bytes[..ones].fill(0xff);
            *key = Field::new(bytes);
        }
    }

    /// Keys may repeat, in any shape.
    pub fn draw(&mut self) -> Field {
        self.count += 1;
        let (noise, pick) = (self.rng.random(), self.rng.random_range(0..self.earlier.len()));
        let (earlier, step) = (self.earlier[pick], 3 * self.count);
        let below_the_top = |by: u64| Field::new(Field::from(by).to_bytes().map(|byte| !byte));
        match self.shape {
            KeyShape::Ascending if self.is_wide => below_the_top((1 << 40) - step),
            KeyShape::Descending if self.is_wide => below_the_top(step - 3),
            KeyShape::Ascending => Field::from(1000 + step),
            KeyShape::Descending => Field::from((1 << 40) - step),
            KeyShape::Clustered => self.graft(earlier, 24, noise),
            KeyShape::Repeated if self.rng.random_bool(0.8) => earlier,
            KeyShape::Random | KeyShape::Repeated => self.graft(earlier, 0, noise),
            KeyShape::Nested => {
                let key = self.near(earlier);
                if self.earlier.len() < 4096 {
                    self.earlier.push(key);
                } else {
                    self.earlier[pick] = key;
                }
                key
            }
        }
    }

    /// A key that shares a prefix of any length with `key`.
    pub fn near(&mut self, key: Field) -> Field {
        let (noise, shared) = (self.rng.random(), self.rng.random_range(0..32));
        let key = self.graft(key, shared, noise);
        let end = [[0; 32], [0xff; 32], noise][self.rng.random_range(0..3)];
        let kept = self.rng.random_range(shared + 1..=32);
        self.graft(key, kept, end)
    }

    fn graft(&self, head: Field, shared: usize, mut tail: [u8; 32]) -> Field {
        tail[..shared].copy_from_slice(&head.as_bytes()[..shared]);
        if self.is_wide { Field::new(tail) } else { in_field(tail) }
    }
}

fn in_field(mut bytes: [u8; 32]) -> Field {
    bytes[0] %= 0x30;
    Field::from_bytes(bytes).unwrap()
}
