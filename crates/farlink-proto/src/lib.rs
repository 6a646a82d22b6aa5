//! Wire format and sans-IO engines.
