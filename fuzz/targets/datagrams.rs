#![no_main]

reshuffle_fuzz::target!(Datagrams);
