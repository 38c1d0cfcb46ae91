//! Keeping this machine's torchrun from harming the other machines' after a cut or a pause.
//!
//! torchrun's *agent* is the process that starts the ranks. All agents meet in a store on the head, and one that was out
//! of touch can do two kinds of harm there. If another machine has taken its place, it may join the next process group
//! just before it is killed, and the others then wait for it. And if it fails, it closes the rendezvous for everybody.
//!
//! So the agent is held with SIGSTOP while this machine may have lost its place. Its ranks go on. After a cut that the
//! agent's link to the store would not outlast, the command is started again. See journal/a-torchrun-that-was-away.md.

use std::{
    io::ErrorKind,
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use reshuffle_shell::uptime::Uptime;

/// The head gives a silent machine's place away no sooner than 2 s after this.
const HOLD_AFTER: Duration = Duration::from_secs(10);
/// What was sent before a pause is read all at once after it. Words that keep coming for this long are new.
const HEAD_VOUCHES_AFTER: Duration = Duration::from_secs(1);
const HEADS_WORDS_COME_WITHIN: Duration = Duration::from_millis(1500);
/// A master does not know whose place was taken, so the head has this long to say. It takes two dials.
const MASTER_VOUCHES_AFTER: Duration = Duration::from_secs(12);
/// TCP doubles its wait after each try. The last try within torchrun's default timeout comes about so long before that.
const LAST_TRY_BEFORE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_WITHIN: Duration = Duration::from_millis(500);

/// What is to be done with the agent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Treatment {
    Run,
    Hold,
    /// The machine still has its place, but its agent would not reach the store again in time.
    Restart,
    /// The agent would have given up by now.
    Kill,
}

/// What a call to torchrun's store has shown.
#[derive(Clone, Copy, PartialEq)]
pub enum Store {
    Reached,
    Unreachable,
    /// The head answers that nothing listens there, so no harm can be done.
    Gone,
}

impl Store {
    pub fn probe(address: SocketAddr) -> Self {
        match TcpStream::connect_timeout(&address, PROBE_WITHIN) {
            Ok(_) => Self::Reached,
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Self::Gone,
            Err(_) => Self::Unreachable,
        }
    }
}

/// Words from one side that have come with no long gap.
#[derive(Clone, Copy)]
struct Streak {
    first: Uptime,
    last: Uptime,
}

impl Streak {
    fn at(now: Uptime) -> Self {
        Self { first: now, last: now }
    }

    fn extend(&mut self, now: Uptime, longest_gap: Duration) -> Duration {
        *self = if now - self.last < longest_gap { Self { last: now, ..*self } } else { Self::at(now) };
        now - self.first
    }
}

pub struct AgentGuard {
    /// torchrun's `read_timeout`.
    store_timeout: Duration,
    head: Streak,
    masters: Streak,
    /// Until the hold begins: when the head was last heard, or a master while the store was in reach.
    heard_at: Uptime,
    is_held: bool,
    probed_at: Uptime,
    /// For how long the store has been out of reach during this hold, while this machine was awake.
    cut_for: Duration,
}

impl AgentGuard {
    pub fn new(now: Uptime, store_timeout: Duration) -> Self {
        let (head, masters) = (Streak::at(now), Streak::at(now));
        Self {
            store_timeout,
            head,
            masters,
            heard_at: now,
            is_held: false,
            probed_at: now,
            cut_for: Duration::ZERO,
        }
    }

    pub fn hear_the_head(&mut self, now: Uptime) {
        let vouches = self.head.extend(now, HEADS_WORDS_COME_WITHIN) >= HEAD_VOUCHES_AFTER;
        self.hear(now, vouches);
    }

    /// A master may be on this side of a cut, so its word counts only once a probe has reached the store.
    pub fn hear_a_master(&mut self, now: Uptime) {
        self.masters.extend(now, HOLD_AFTER);
    }

    fn hear(&mut self, at: Uptime, vouches: bool) {
        if vouches || at < self.heard_at + HOLD_AFTER {
            self.heard_at = self.heard_at.max(at);
        }
    }

    /// `head_silence` counts only the time for which this machine was awake.
    pub fn treatment(
        &mut self,
        now: Uptime,
        head_silence: Duration,
        probe: impl FnOnce() -> Store,
    ) -> Treatment {
        // The hold itself must not wait for a probe.
        let is_hold_due = !self.is_held && now >= self.heard_at + HOLD_AFTER;
        if !is_hold_due && head_silence >= HEADS_WORDS_COME_WITHIN && now >= self.probed_at + PROBE_WITHIN {
            self.probed_at = now;
            let Streak { first, last } = self.masters;
            match probe() {
                Store::Reached => self.hear(last, last - first >= MASTER_VOUCHES_AFTER),
                // The head's time to speak begins when the cut has healed.
                Store::Unreachable if self.is_held => {
                    (self.cut_for, self.masters) = (self.cut_for.max(head_silence), Streak::at(last));
                }
                Store::Unreachable => {}
                Store::Gone => (self.heard_at, self.cut_for) = (now, Duration::ZERO),
            }
        }
        if now < self.heard_at + HOLD_AFTER {
            let is_doomed =
                self.cut_for >= self.store_timeout.saturating_sub(LAST_TRY_BEFORE_TIMEOUT).max(HOLD_AFTER);
            (self.is_held, self.cut_for) = (false, Duration::ZERO);
            return if is_doomed { Treatment::Restart } else { Treatment::Run };
        }
        self.is_held = true;
        // It would have waited once for its question, and once more to close the rendezvous.
        if self.cut_for >= self.store_timeout.saturating_mul(2) { Treatment::Kill } else { Treatment::Hold }
    }
}

#[cfg(test)]
mod tests {
    use super::{Store::*, Treatment::*, *};

    struct Machine {
        guard: AgentGuard,
        now: Uptime,
        head_silence: Duration,
    }

    impl Machine {
        fn new() -> Self {
            let guard = AgentGuard::new(Duration::ZERO, Duration::from_secs(60));
            Self { guard, now: Duration::ZERO, head_silence: Duration::ZERO }
        }

        /// The treatments in so many seconds, without repeats.
        fn spend(
            &mut self,
            seconds: u32,
            hears_head: bool,
            hears_master: bool,
            store: Store,
        ) -> Vec<Treatment> {
            const TURN: Duration = Duration::from_millis(500);
            let mut treatments = Vec::new();
            for _ in 0..2 * seconds {
                (self.now, self.head_silence) = (self.now + TURN, self.head_silence + TURN);
                if hears_head {
                    self.guard.hear_the_head(self.now);
                    self.head_silence = Duration::ZERO;
                }
                if hears_master {
                    self.guard.hear_a_master(self.now);
                }
                treatments.push(self.guard.treatment(self.now, self.head_silence, || store));
            }
            treatments.dedup();
            treatments
        }
    }

    #[test]
    fn a_cut_holds_the_agent_and_a_long_one_restarts_or_ends_it() {
        let outcomes: [(_, &[_], &[_]); 3] = [
            (9, &[Run], &[Run]),
            (49, &[Run, Hold], &[Hold, Run]),
            (51, &[Run, Hold], &[Hold, Restart, Run]),
        ];
        for hears_master in [false, true] {
            for (cut_s, during, after) in outcomes {
                let mut machine = Machine::new();
                assert_eq!(machine.spend(cut_s, false, hears_master, Unreachable), during);
                assert_eq!(machine.spend(3, true, true, Reached), after);
            }
            assert_eq!(Machine::new().spend(121, false, hears_master, Unreachable), [Run, Hold, Kill]);
        }
    }

    #[test]
    fn words_from_before_a_pause_do_not_free_the_agent_and_no_pause_restarts_it() {
        let mut machine = Machine::new();
        machine.spend(20, true, true, Reached);
        machine.now += Duration::from_secs(500);
        for _ in 0..100 {
            machine.guard.hear_the_head(machine.now);
            machine.guard.hear_a_master(machine.now);
        }
        assert_eq!(machine.spend(200, false, false, Reached), [Hold]);
        assert_eq!(machine.spend(3, true, false, Reached), [Hold, Run]);
    }

    #[test]
    fn a_silent_head_alone_holds_no_agent_for_long() {
        assert_eq!(Machine::new().spend(200, false, true, Reached), [Run]);
        assert_eq!(Machine::new().spend(200, false, false, Gone), [Run]);
        for hears_master in [false, true] {
            let mut machine = Machine::new();
            machine.spend(20, false, hears_master, Unreachable);
            assert_eq!(machine.spend(11, false, true, Reached), [Hold]);
            assert_eq!(machine.spend(3, false, true, Reached), [Hold, Run]);
        }
    }
}
