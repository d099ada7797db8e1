//! Doctored runs, each of which must fail one check.
