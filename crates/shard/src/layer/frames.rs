//! The rows that a layer has in memory, one to a frame, and the clock that chooses which must leave.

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
    pub row: u32,
    /// Where the log has the same value, plus one. It is zero if the row has changed since.
    copy: u32,
    uses: u8,
    pub state: State,
}

impl Frame {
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
    chunks: Vec<Vec<u8>>,
    free: Vec<u32>,
    hand: usize,
    width: usize,
    /// A chunk holds two to this power of frames.
    chunk_bits: u32,
}

impl Frames {
    pub fn new(width: usize) -> Self {
        let chunk_bits = (CHUNK_BYTES / width).max(1).ilog2();
        Self { all: Vec::new(), chunks: Vec::new(), free: Vec::new(), hand: 0, width, chunk_bits }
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
        let start = (frame as usize & ((1 << self.chunk_bits) - 1)) * self.width;
        &self.chunks[frame as usize >> self.chunk_bits][start..start + self.width]
    }

    #[inline]
    pub fn bytes_mut(&mut self, frame: u32) -> &mut [u8] {
        let start = (frame as usize & ((1 << self.chunk_bits) - 1)) * self.width;
        &mut self.chunks[frame as usize >> self.chunk_bits][start..start + self.width]
    }

    /// A free frame, or else a new one. Its bytes are arbitrary.
    pub fn take(&mut self, row: usize, copy: Option<u32>, state: State) -> u32 {
        let taken = Frame { row: row as u32, copy: copy.map_or(0, |place| place + 1), uses: 0, state };
        if let Some(frame) = self.free.pop() {
            self.all[frame as usize] = taken;
            return frame;
        }
        let frame = self.all.len();
        self.all.push(taken);
        self.chunks.resize_with((frame >> self.chunk_bits) + 1, || {
            Vec::with_capacity(self.width << self.chunk_bits)
        });
        let chunk = &mut self.chunks[frame >> self.chunk_bits];
        chunk.resize(chunk.len() + self.width, 0);
        frame as u32
    }

    pub fn release(&mut self, frame: u32) {
        self.all[frame as usize].state = State::Free;
        self.free.push(frame);
    }

    /// The next frame that has not been read lately. One must be in use.
    pub fn next_to_leave(&mut self) -> u32 {
        loop {
            self.hand = if self.hand + 1 < self.all.len() { self.hand + 1 } else { 0 };
            let frame = &mut self.all[self.hand];
            match frame.state {
                State::Free => {}
                State::Fresh => frame.state = State::Held,
                _ if frame.uses > 0 => frame.uses -= 1,
                _ => return self.hand as u32,
            }
        }
    }

    /// Keeps only so many. The others must be free.
    pub fn truncate(&mut self, count: usize) {
        self.all.truncate(count);
        self.free.retain(|&frame| (frame as usize) < count);
        self.chunks.truncate(count.div_ceil(1 << self.chunk_bits));
        let in_full_chunks = self.chunks.len().saturating_sub(1) << self.chunk_bits;
        self.chunks
            .last_mut()
            .into_iter()
            .for_each(|last| last.truncate((count - in_full_chunks) * self.width));
    }
}
