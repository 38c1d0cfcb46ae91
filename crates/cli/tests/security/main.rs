//! Attacks on a running job, by callers who know its protocol, its settings and its public certificates.
//! Each attack is then made with the right credentials and must succeed, which shows that it is they that stop it.

mod roles;
mod strangers;
mod support;
