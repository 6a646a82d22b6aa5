//! Runs each case of `cases.sh`: `farlink launch` and `farlink signal` with real relays. `tests/batch_systems` adds Slurm.

#[macro_use]
#[path = "../common/shell_cases.rs"]
mod shell_cases;

test_cases!(
    new_campaign_adopts_the_greatest_common_checkpoint,
    bad_listing_stops_every_site_and_is_shown,
    wrong_listing_beside_the_first_checkpoints_stops_every_site,
    missing_or_damaged_record_stops_every_site,
    failed_start_ends_the_other_command_and_is_repeated,
    signal_reaches_every_rank_and_the_next_launch_resumes,
    each_rank_gets_each_signal_once,
    campaigns_of_an_ensemble_share_the_relays,
    label_carries_the_run_name_and_its_loss_stops_every_site,
    abort_ends_the_campaign,
    killed_launch_ends_its_ranks_and_its_successor_continues,
    unreachable_node_neither_delays_nor_disturbs_the_next_attempt,
    checkpoint_of_a_late_writer_is_not_used,
    label_reaches_other_nodes_and_its_loss_stops_every_site,
    label_missing_at_one_site_stops_every_site,
    command_that_ignores_sigterm_is_killed_before_a_restart,
    rank_timeout_applies_to_a_paused_rank_and_not_to_a_cut,
    site_whose_ranks_are_all_silent_restarts_after_rank_timeout,
    command_outlasts_its_finalized_ranks_beyond_rank_timeout,
    lost_link_is_named,
    join_timeout_ends_a_launch_whose_only_relay_is_without_a_link,
    notices_pass_through_a_sibling_of_a_relay_without_a_link,
    bad_usage_is_refused,
    partial_files_and_unequal_intervals_never_mix_attempts,
    late_writer_beside_a_shorter_interval_is_not_read,
    short_and_failed_listings_destroy_nothing,
    rollback_and_supplied_checkpoints_need_every_site,
    sites_of_two_campaigns_are_not_coupled,
    last_checkpoint_after_a_silent_rank_is_kept,
    signal_by_any_route_is_no_finish,
    signal_of_a_program_to_itself_is_no_stop,
    signal_is_reported_before_a_kill_of_exec,
    command_without_a_join_is_no_finish,
    abort_after_a_death_starts_another_attempt,
    transport_error_of_the_native_library_starts_another_attempt,
    failed_run_before_a_successful_one_is_no_finish,
    rank_that_ends_before_its_join_starts_another_attempt,
    abort_after_the_deadline_signal_ends_the_campaign,
    chain_of_allocations_without_progress_ends,
    ranks_in_another_process_group_end_with_their_launch
);
