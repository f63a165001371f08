//! Puts off an abort, as of a stack overflow or a refused allocation, until the other masters have heard whom its thread was working for.
//!
//! The signal's handler may take no lock and no memory. So it only says which thread is dying, and waits for Raft's thread to do the rest.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};
use std::time::Duration;

use stepwise_consensus::Node;
use stepwise_coordinator::Payer;

use crate::{Replicated, strikes};

/// An abort waits this long at a time for its payer to be named, and once more for the keepalives to carry that.
const PAUSE: Duration = Duration::from_millis(200);
/// An abort goes on after this many pauses, even if its payer has not been named.
const MOST_PAUSES: u32 = 25;
/// The size of the stack on which a thread's signals are handled. After an overflow it holds two handlers.
const SIGNAL_STACK_BYTES: usize = 128 << 10;
/// The file in the data folder that keeps an abort's note until the master is started again, since it may be the next to lead.
const NOTE_FILE: &str = "abort";

/// By the numbers of their threads.
static PAYERS: Mutex<BTreeMap<u64, Payer>> = Mutex::new(BTreeMap::new());
static LAST_THREAD: AtomicU64 = AtomicU64::new(0);
/// Zero stands for none.
static DYING_THREAD: AtomicU64 = AtomicU64::new(0);
static IS_NAMED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Zero unless it is within [`charging`].
    static THIS_THREAD: Cell<u64> = const { Cell::new(0) };
}

/// Undoes what [`charging`] has done to a thread.
struct Watched {
    old_stack: libc::stack_t,
    _stack: Vec<u8>,
}

/// Does some work, and has an abort in it charged to whoever the `payer` then is.
#[allow(unsafe_code)]
pub(crate) fn charging<T>(payer: Payer, work: impl FnOnce() -> T) -> T {
    static HANDLER: Once = Once::new();
    // SAFETY: all zeros are an action with an empty mask, and the handler makes only calls that are safe in one.
    HANDLER.call_once(|| unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = put_off_abort as extern "C" fn(libc::c_int) as usize;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        libc::sigaction(libc::SIGABRT, &raw const action, std::ptr::null_mut());
    });
    let mut stack = Vec::<u8>::with_capacity(SIGNAL_STACK_BYTES);
    let new_stack =
        libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.capacity() };
    let mut old_stack = libc::stack_t { ss_flags: libc::SS_DISABLE, ..new_stack };
    // SAFETY: the memory is kept until the old stack has been put back.
    unsafe { libc::sigaltstack(&raw const new_stack, &raw mut old_stack) };
    let _watched = Watched { old_stack, _stack: stack };
    THIS_THREAD.set(LAST_THREAD.fetch_add(1, SeqCst) + 1);
    payers().insert(THIS_THREAD.get(), payer);
    work()
}

/// Names the payer of a thread that is aborting. Says whether there is such a thread, after which nobody else may be named.
pub(crate) fn name_payer(node: &Node<Replicated>, data: &Path) -> bool {
    let thread = DYING_THREAD.load(SeqCst);
    if thread != 0 && !IS_NAMED.load(SeqCst) {
        let payer = payers().get(&thread).and_then(Payer::get);
        if let Some(subject) = payer {
            strikes::name(node, &subject);
            let _ = fs::write(data.join(NOTE_FILE), node.note());
            // It follows the abort's own message, and the log may not be written again.
            eprintln!("this master was working for {subject:?}");
        }
        IS_NAMED.store(true, SeqCst);
    }
    thread != 0
}

/// Takes up the note that this master left as it aborted, if it did. A leader's keepalives replace that.
pub(crate) fn recall(node: &Node<Replicated>, data: &Path) {
    let file = data.join(NOTE_FILE);
    if let Ok(note) = fs::read(&file) {
        node.set_note(note);
        let _ = fs::remove_file(file);
    }
}

impl Drop for Watched {
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        payers().remove(&THIS_THREAD.replace(0));
        // SAFETY: it is the stack that this thread had before, which lasts as long as the thread.
        unsafe { libc::sigaltstack(&raw const self.old_stack, std::ptr::null_mut()) };
    }
}

fn payers() -> MutexGuard<'static, BTreeMap<u64, Payer>> {
    PAYERS.lock().unwrap_or_else(PoisonError::into_inner)
}

#[allow(unsafe_code)]
extern "C" fn put_off_abort(signal: libc::c_int) {
    if THIS_THREAD.get() != 0 {
        DYING_THREAD.store(THIS_THREAD.get(), SeqCst);
        (0..MOST_PAUSES).take_while(|_| !IS_NAMED.load(SeqCst)).for_each(|_| std::thread::sleep(PAUSE));
        std::thread::sleep(PAUSE);
    }
    // SAFETY: this is safe in a handler. The signal has its default action again, and so ends the process even if another process sent it.
    unsafe { libc::raise(signal) };
}
