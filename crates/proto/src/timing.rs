//! The shares of a request's time that follow from those that a server reports.

use crate::proto::Timing;

impl Timing {
    /// `holders_ns` cut into waiting to leave, in flight, and at the holder.
    pub fn holder_parts_ns(&self) -> [u64; 3] {
        // Rounds that overlap count once in `holders_ns`, and each time in the other two.
        let at_holder_ns = self.at_holder_ns.min(self.holders_ns);
        let to_leave_ns = self.to_leave_ns.min(self.holders_ns - at_holder_ns);
        [to_leave_ns, self.holders_ns - at_holder_ns - to_leave_ns, at_holder_ns]
    }

    /// What the other parts leave of the total.
    pub fn decoding_ns(&self) -> u64 {
        let waits_ns = self.core_wait_ns + self.memory_wait_ns + self.holders_ns + self.disk_ns;
        self.total_ns.saturating_sub(waits_ns + self.lookups_ns + self.hashing_ns)
    }
}
