//! Where the time of an exchange goes: when the ranks finish each phase, and what the processors do meanwhile.

use std::time::Duration;

use farlink_scenario::{ExchangeCost, RankPhases};
use serde::Serialize;

use super::Figure;

const PROCESSOR_STATES: [&str; 5] = ["user", "kernel", "disk", "idle", "withheld"];

/// The phases of one exchange. The seconds are until 50%, 90% and all of the ranks had finished the phase.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Phases {
    pub posted_seconds: [f64; 3],
    pub completed_seconds: [f64; 3],
    /// The payload of the rank that posted last, and of the one that completed last, over that of the mean rank.
    pub last_rank_loads: [f64; 2],
    /// The fraction of each of [`PROCESSOR_STATES`] until 90% had completed. `null` if that took less than two samples.
    pub processor_fractions: Option<[f64; 5]>,
}

impl Phases {
    pub fn from_slowest_exchange(costs: &[ExchangeCost]) -> Option<Self> {
        let [get_post, get_completion]: [fn(&RankPhases) -> Duration; 2] =
            [|rank| rank.last_post, |rank| rank.completion];
        let cost = costs.iter().max_by_key(|cost| cost.compute_phase_percentile(100, get_completion))?;
        let ranks = &cost.rank_phases;
        let compute_seconds =
            |get_time| [50, 90, 100].map(|percent| cost.compute_phase_percentile(percent, get_time).as_secs_f64());
        let mean_bytes = super::compute_mean(ranks.iter().map(|rank| rank.payload_bytes as f64))?;
        let compute_last_load = |get_time: fn(&RankPhases) -> Duration| {
            Some(ranks.iter().max_by_key(|rank| get_time(rank))?.payload_bytes as f64 / mean_bytes)
        };
        let tick_count: u64 = cost.processor_ticks.iter().sum();
        Some(Self {
            posted_seconds: compute_seconds(get_post),
            completed_seconds: compute_seconds(get_completion),
            last_rank_loads: [compute_last_load(get_post)?, compute_last_load(get_completion)?],
            processor_fractions: (tick_count > 0)
                .then(|| cost.processor_ticks.map(|ticks| ticks as f64 / tick_count as f64)),
        })
    }

    pub fn list_figures(&self) -> Vec<Figure> {
        let create_figure = |label, [half, most, all]: [f64; 3], load: f64| Figure {
            label,
            value: format!("{all:.3} s"),
            detail: format!("50% at {half:.3} s, 90% at {most:.3} s; the last rank has {load:.1} × the mean payload"),
        };
        let mut figures = vec![
            create_figure("… all ranks posted", self.posted_seconds, self.last_rank_loads[0]),
            create_figure("… all completed", self.completed_seconds, self.last_rank_loads[1]),
        ];
        figures.extend(self.processor_fractions.map(|fractions| {
            let states = PROCESSOR_STATES.iter().zip(fractions);
            let parts: Vec<String> =
                states.map(|(name, fraction)| format!("{name} {:.0}%", 100.0 * fraction)).collect();
            Figure {
                label: "… processors busy",
                value: format!("{:.0}%", 100.0 * (fractions[0] + fractions[1])),
                detail: format!("until 90% had completed: {}", parts.join(", ")),
            }
        }));
        figures
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_are_those_of_the_slowest_exchange() {
        let create_cost = |seconds_per_rank: u64, processor_ticks| {
            let create_phases = |number: u64| RankPhases {
                last_post: Duration::from_secs(11 - number),
                completion: Duration::from_secs(number * seconds_per_rank),
                payload_bytes: if number == 10 { 11 } else { 1 },
            };
            ExchangeCost { rank_phases: (1..=10).map(create_phases).collect(), processor_ticks, ..Default::default() }
        };
        let costs = [create_cost(1, [0; 5]), create_cost(2, [2, 1, 0, 1, 0])];
        let expected = Phases {
            posted_seconds: [5.0, 9.0, 10.0],
            completed_seconds: [10.0, 18.0, 20.0],
            last_rank_loads: [0.5, 5.5],
            processor_fractions: Some([0.5, 0.25, 0.0, 0.25, 0.0]),
        };
        assert_eq!(Phases::from_slowest_exchange(&costs), Some(expected));
        assert_eq!(Phases::from_slowest_exchange(&costs[..1]).unwrap().processor_fractions, None);
    }
}
