//! A set of node hashes that feed each other, computed in whatever order fills the kernel's lanes.

use super::lanes::{Lanes, WIDTH};
use forkwood_sched::TimeSlice;
use forkwood_trees::{Field, TreeId};

const HASHES_PER_STEP: usize = 4 * WIDTH;

/// One hash of two children.
#[derive(Clone, Copy)]
pub(super) struct Gate(u32);

/// The left or the right input of a gate.
#[derive(Clone, Copy)]
pub(super) struct Wire(u32);

impl Gate {
    /// The input for the child at this position of its level.
    #[inline]
    pub fn input(self, position: u64) -> Wire {
        Wire(2 * self.0 + (position & 1) as u32)
    }

    /// The gate that was added `gates` after this one.
    #[inline]
    pub fn later_by(self, gates: u8) -> Self {
        Self(self.0 + u32::from(gates))
    }
}

#[derive(Clone, Copy)]
struct Wiring {
    output: Wire,
    missing_inputs: u32,
}

#[derive(Default)]
pub(super) struct Circuit {
    inputs: Vec<[Field; 2]>,
    wiring: Vec<Wiring>,
    /// The gates that have both inputs, in the order that they got them.
    ready: Vec<Gate>,
}

impl Circuit {
    pub fn reserve(&mut self, gates: usize) {
        self.inputs.reserve(gates);
        self.wiring.reserve(gates);
        self.ready.reserve(gates);
    }

    /// The gate that [`Circuit::add`] will return next.
    #[inline]
    pub fn next_gate(&self) -> Gate {
        Gate(self.inputs.len() as u32)
    }

    #[inline]
    pub fn add(&mut self, output: Wire) -> Gate {
        let gate = self.next_gate();
        self.inputs.push([Field::ZERO; 2]);
        self.wiring.push(Wiring { output, missing_inputs: 2 });
        gate
    }

    /// A wire that only holds a result. Its gate never gets its other input.
    pub fn add_terminal(&mut self) -> Wire {
        self.add(Wire(u32::MAX)).input(0)
    }

    /// Each wire is set once.
    #[inline]
    pub fn set(&mut self, wire: Wire, hash: Field) {
        self.overwrite(wire, hash);
        let missing_inputs = &mut self.wiring[wire.0 as usize / 2].missing_inputs;
        *missing_inputs -= 1;
        if *missing_inputs == 0 {
            self.ready.push(Gate(wire.0 / 2));
        }
    }

    /// For a circuit whose hashes are known, and that will not run.
    #[inline]
    pub fn overwrite(&mut self, wire: Wire, hash: Field) {
        self.inputs.as_flattened_mut()[wire.0 as usize] = hash;
    }

    #[inline]
    pub fn get(&self, wire: Wire) -> &Field {
        &self.inputs.as_flattened()[wire.0 as usize]
    }

    /// Hashes every gate that has, or comes to have, both inputs, and counts them.
    pub async fn run(&mut self, tree: TreeId, lanes: &Lanes<'_>) -> usize {
        let mut time_slice = TimeSlice::new();
        let mut pairs = Vec::with_capacity(HASHES_PER_STEP);
        let mut done = 0;
        while done < self.ready.len() {
            time_slice.yield_if_due().await;
            // What is left over of a wide level shares a vector with the next. Near the top that
            // would lengthen the chain of dependent hashes.
            let count = match (self.ready.len() - done, lanes.taken()) {
                (few, _) if few <= 2 * WIDTH => few,
                (many, 0) => many.min(HASHES_PER_STEP) / WIDTH * WIDTH,
                // Another tree goes up a level with each step, in lanes that would cost it a call.
                (_, taken) => 2 * WIDTH - taken,
            };
            pairs.clear();
            pairs.extend(self.ready[done..][..count].iter().map(|it| self.inputs[it.0 as usize]));
            for (place, hash) in (done..).zip(lanes.nodes(tree, &pairs).await) {
                self.set(self.wiring[self.ready[place].0 as usize].output, hash);
            }
            done += count;
        }
        done
    }
}
