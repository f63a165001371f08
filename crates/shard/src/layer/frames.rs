//! The rows that a cache has in memory, one to a frame, and the clock that chooses which must leave.

use stepwise_tensor::prefetch_end;

use super::log::Key;
use super::slots::Chunks;

/// Frames are allocated in chunks of about this many bytes, so that none is ever moved.
const CHUNK_BYTES: usize = 256 << 10;
/// A row that is read again and again outlasts this many turns of the clock without a read.
const MOST_USES: u8 = 7;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Free,
    /// The disk has been asked for its row.
    Loading,
    /// Its row has come, for a read that has not. That read will not show that the row is busy.
    Fresh,
    Held,
}

pub(super) struct Frame {
    key: Key,
    /// Where the log has the same value, plus one. It is zero if the row has changed since.
    copy: u32,
    uses: u8,
    pub state: State,
}

impl Frame {
    pub fn key(&self) -> Key {
        self.key
    }

    /// Whether it will be chosen to leave within about a turn of the clock.
    pub fn is_idle(&self) -> bool {
        self.state == State::Held && self.uses <= 1
    }

    /// Its row has come, and is about to change. Gives the place that no longer has the same value.
    #[inline]
    pub fn note_change(&mut self) -> Option<u32> {
        self.state = State::Held;
        self.take_copy()
    }

    /// Where the log has the same value.
    pub fn copy(&self) -> Option<u32> {
        self.copy.checked_sub(1)
    }

    /// Forgets that place, and gives it.
    #[inline]
    pub fn take_copy(&mut self) -> Option<u32> {
        std::mem::take(&mut self.copy).checked_sub(1)
    }

    #[inline]
    pub fn note_read(&mut self) {
        self.uses = MOST_USES.min(self.uses + u8::from(self.state == State::Held));
        self.state = State::Held;
    }

    /// Keeps it for a read that is to come.
    #[inline]
    pub fn note_coming_read(&mut self) {
        self.uses = self.uses.max(u8::from(self.state == State::Held));
    }
}

pub(super) struct Frames {
    pub all: Vec<Frame>,
    chunks: Chunks,
    free: Vec<u32>,
    hand: usize,
    width: usize,
}

impl Frames {
    pub fn new(width: usize) -> Self {
        Self { all: Vec::new(), chunks: Chunks::new(width, CHUNK_BYTES), free: Vec::new(), hand: 0, width }
    }

    /// What one frame takes.
    pub fn frame_bytes(&self) -> usize {
        self.width + size_of::<Frame>()
    }

    /// How many are not free.
    pub fn used(&self) -> usize {
        self.all.len() - self.free.len()
    }

    #[inline]
    pub fn bytes(&self, frame: u32) -> &[u8] {
        self.chunks.row(frame as usize)
    }

    #[inline]
    pub fn bytes_mut(&mut self, frame: u32) -> &mut [u8] {
        self.chunks.row_mut(frame as usize)
    }

    /// Prefetches what is known of a frame, and gives the address of its bytes.
    #[inline]
    pub fn fetch(&self, frame: u32) -> *const u8 {
        prefetch_end(&self.all[..frame as usize], 1);
        self.bytes(frame).as_ptr()
    }

    /// A free frame, or else a new one. Its bytes are arbitrary.
    pub fn take(&mut self, key: Key, copy: Option<u32>, state: State) -> u32 {
        let taken = Frame { key, copy: copy.map_or(0, |place| place + 1), uses: 0, state };
        if let Some(frame) = self.free.pop() {
            self.all[frame as usize] = taken;
            return frame;
        }
        if self.all.len() == self.all.capacity() {
            self.all.reserve_exact(1 + self.all.len() / 8);
        }
        self.all.push(taken);
        self.chunks.resize(self.all.len());
        self.all.len() as u32 - 1
    }

    pub fn release(&mut self, frame: u32) {
        self.all[frame as usize].state = State::Free;
        self.free.push(frame);
    }

    /// The next frame that has not been read lately. One must have its row.
    pub fn next_to_leave(&mut self) -> u32 {
        loop {
            self.hand = if self.hand + 1 < self.all.len() { self.hand + 1 } else { 0 };
            let frame = &mut self.all[self.hand];
            match frame.state {
                State::Free | State::Loading => {}
                State::Fresh => frame.state = State::Held,
                _ if frame.uses > 0 => frame.uses -= 1,
                _ => return self.hand as u32,
            }
        }
    }

    /// Keeps only so many. The others must be free.
    pub fn truncate(&mut self, count: usize) {
        self.all.truncate(count);
        self.all.shrink_to(count + count / 4);
        self.free.retain(|&frame| (frame as usize) < count);
        self.chunks.resize(count);
    }
}
