# The outcome of every known bug of 0.9.0

The numbers and names are those of the list of 0.9.0's bugs and of the testers' finds. Models found them all.
The test of a fixed bug shows the fix. That of an open one is expected to fail.

| Bug | Outcome | Test |
|---|---|---|
| K1 | Fixed | `AbandonedCopyTest` |
| K2 | Fixed | `KeysAndReplicasTest` |
| K3 | Fixed | `WaiverScopeTest` |
| K4 | Fixed | `WaivedRisksTest` |
| K5 | Fixed | `KeysAndReplicasTest` |
| K6 | Fixed | `ExactListsTest` |
| K7 | Fixed | `OpenOperatorMovesTest` |
| K8 | Open, not tried yet | None |
| K9 | Partly fixed: bundles of formats 10 and later match their checkpoints. The rest is open. | None |
| K10 | Open. No fix was built. | None |
| K11 | Partly fixed: for rot that any job has read. Only a read shows the rest, as one-archive.md argues. | `KnownDamageTest` |
| K12 | Open, not tried yet | None |
| K13 | Partly fixed. Open if neither the job nor its homes ever had a place, and the job file is unchanged. | `ArchiveMoveTest` |
| K14 | Fixed | `RestoredMovesTest` |
| K15 | Partly fixed: every file is asked. Open for a cached Bucket Key and a cold file without a checksum, where S3 answers alike for a live and a dead key. | `KeysAndReplicasTest` |
| K16 | Open, not tried yet | None |
| K17 | Open, not tried yet | None |
| K18 | Open, not tried yet | None |
| K19 | Open. Nothing can tell the two cases apart, as what-nothing-can-tell.md argues. K19's lists were not tried yet. | None |
| K20 | Open, not tried yet | None |
| K21 | Fixed | `OriginServersTest` |
| K22 | Open, not tried yet | None |
| K23 | Open, not tried yet | None |
| K24 | Open. Nothing can tell the two cases apart, as what-nothing-can-tell.md argues. | None |
| K25 | Open, not tried yet | `OpenCommandsTest` |
| K26 | Open, not tried yet | None |
| K27 | Open, not tried yet | None |
| K28 | Open, not tried yet | None |
| K29 | Partly fixed: on a disk. Open for a bucket without versioning. | `LastMomentWriteTest` |
| K30 | Open. No fix was built, and one-archive.md has one left to try. | `RenamedSourceTest` |
| K31 | Open, not tried yet | None |
| K32 | Open, not tried yet | None |
| K33 | Open. A cure is designed in tables-without-a-unique-key.md, but not built. | None |
| K34 | Open. Offline, nothing can tell. A counter beside the archive told in a trial, but needs write access. | `CertifiedRowsTest` |
| K35 | Open. No check can see these, and the arguments for that held on a second reading. | None |
| K36 | Open. No check can see these, and the arguments for that held on a second reading. | None |
| K37 | Open. Nothing can see five of its cases. For the old verdicts, a strict lease was tried and undone. | None |
| K38 | Open, not tried yet | `KeysAndReplicasTest` |
| K39 | Open, not tried yet | None |
| K40 | Open, not tried yet | None |
| K41 | Open, not tried yet | `DeltaReadingsTest` |
| K42 | Open, not tried yet | None |
| K43 | Open, not tried yet | None |
| K44 | Open, not tried yet | None |
| K45 | Open, not tried yet | None |
| K46 | Open, not tried yet | None |
| K47 | Open. A cure is designed in tables-without-a-unique-key.md, but not built. | None |
| K48 | Fixed | `RolledBackClusterTest` |
| K49 | Open, not tried yet | None |
| K50 | Open, not tried yet | None |
| K51 | Open, not tried yet | None |
| K52 | Open, not tried yet | None |
| K53 | Fixed | `SupersededNodesTest` |
| K54 | Open, not tried yet | None |
| K55 | Open, not tried yet | `PrecedenceTest` |
| K56 | Open, not tried yet | `OpenSilencesTest` |
| K57 | Open, not tried yet | `OpenBusyRestartTest` |
| K58 | Open, not tried yet | `OpenWatchingTest` |
| K59 | Open, not tried yet | None |
| K60 | Open, not tried yet. It takes two deaths at exact moments, so it has no reliable test. | None |
| K61 | Open, not tried yet | `RecoveryFromNothingTest` |
| K62 | Open, not tried yet | `ErasureBesideDeletionTest` |
| K63 | Open, not tried yet | None |
| K64 | Open, not tried yet | None |
| K65 | Open, not tried yet | None |
| K66 | Fixed | `FailedLooksTest` |
| K67 | Open, not tried yet | `RandomOperatorTest` |
| K68 | Open, not tried yet | None |
| K69 | Open, not tried yet | None |
| K70 | Open, not tried yet | None |
| K71 | Fixed by reading. Its seed was not run again. | `MembersTest` |
| K72 | Open, not tried yet | None |
| K73 | Open, not tried yet | None |
| K74 | Open, not tried yet | None |
| K75 | Open, not tried yet | None |
| K76 | Fixed: the README has them | None |
| K77 | Open, not tried yet | None |
| K78 | Open, not tried yet | `OpenOperatorMovesTest`, `RandomOperatorMovesTest` |
| K79 | Open, not tried yet | `OpenOperatorMovesTest`, `RandomOperatorMovesTest`, `AcceptedTenantsTest` |
| K80 | Open, not tried yet | `OpenOperatorMovesTest`, `RandomOperatorMovesTest` |
| K81 | Open, not tried yet | None |
| K82 | Open, not tried yet | `SharedCopiesTest` |
| K83 | Open, not tried yet | `SharedCopiesTest` |
| K84 | Open, not tried yet | None |
| K85 | Open, not tried yet | `UpgradedStateTest`, `FormerStoriesTest` |
| K86 | Open, not tried yet | `ReturnedRowsTest`, `ChangedTableTest` |
| K87 | Open, not tried yet | `OpenOperatorMovesTest` |
| K88 | Open, not tried yet | `OpenRestoresTest` |
| K89 | Open, not tried yet | `SplitHomeTest`, `DeletableFilesTest` |
| K90 | Open, not tried yet | `OpenErasureRefusalsTest` |
| K91 | Open, not tried yet | `RandomOperatorMovesTest`, `CsvJobsTest` |
| K92 | Open, not tried yet | `DeltaReadingsTest` |
| K93 | Open, not tried yet | `AutovacuumTest` |
| K94 | Open, not tried yet | `OpenOldReleasesTest`, `OpenFormerOrdersTest`, `FormerStoriesTest` |
| K95 | Open, not tried yet. Only the `chmod` has a test. | `OpenCommandsTest` |
| K96 | Open, not tried yet | None |
| K97 | Open, not tried yet | None |
| K98 | Open, not tried yet | None |
| K99 | Open, not tried yet. Its last part is no bug: `erase --before` took a bare date when it was tried. | None |
| K100 | Open, not tried yet | None |
| K101 | Open, not tried yet | `ControlPlaneLoadTest` |
| K102 | Open, not tried yet | None |
| K103 | Open, not tried yet | None |
| K104 | Open, not tried yet | None |
| K105 | Open, not tried yet | None |
| K106 | Open, not tried yet | None |
| K107 | Open, not tried yet | None |
| K108 | Open, not tried yet | `OpenListingCostsTest` |
| K109 | Open, not tried yet | `OpenLeftoversTest` |
| K110 | Open, not tried yet | None |
| K111 | Open, not tried yet | None |
| K112 | Open, not tried yet | None |
| K113 | Open, not tried yet | None |
| K114 | Open, not tried yet | None |
| K115 | Open, not tried yet | None |
| K116 | Open, not tried yet | None |
| K117 | Open, not tried yet | None |
| K118 | Open, not tried yet | None |
| K119 | Open, not tried yet | None |
| K120 | Open, not tried yet | None |
| K121 | Open, not tried yet | None |
| K122 | Open, not tried yet | None |
| K123 | Open, not tried yet | None |
| K124 | Open, not tried yet | None |
| K125 | Open, not tried yet | None |
| K126 | Partly fixed: K7 is, and K81 is open. | None |
| K127 | Partly fixed: K53 and K71 are, and K65 is open. | None |
| K128 | Partly fixed: K2, K3, K5 and K6 are, and K29 on a disk. K30 and K33 are open. | None |
| K129 | Partly fixed: K1 and K66 are. K59 is open, and a known issue again. | None |
| K130 | Open, not tried yet | None |
| K131 | Open, not tried yet | None |
| K132 | Open, not tried yet | None |
| K133 | Open, not tried yet | None |
| K134 | Open, not tried yet | None |
| K135 | Open, not tried yet | None |
| K136 | Open, not tried yet | None |
| K137 | Open, not tried yet | None |
| interrupted_rolling_audit_forgets_rot | Fixed | `EarlierChecksumsTest` |
| known_k1_abandoned_copy_of_forgotten_migration | Fixed | `AbandonedCopyTest` |
| known_k3_bare_waiver_answers_unseen_risk | Fixed | `WaiverScopeTest` |
| known_k4_named_risk_covers_later_loss | Fixed | `WaivedRisksTest` |
| one_readable_file_vouches_for_lost_key | Fixed | `KeysAndReplicasTest` |
| rot_beside_compaction_raises_no_doubt | Fixed | `EarlierChecksumsTest` |
| rot_in_migrated_archive_stops_no_gate | Fixed | `KnownDamageTest` |
| api_releases_cut_csv_without_its_table | Fixed | `JobOfARequestTest` |
| audit_all_passes_on_a_mirror | Fixed | `ArchiveMoveTest` |
| backup_in_spelt_out_folder_becomes_archive | Fixed | `ArchiveMoveTest` |
| empty_listing_turns_off_gateway_test | Fixed | `ServedFolderTest` |
| gate_answers_on_old_listing | Fixed | `GateNewsTest` |
| release_of_mirror_moves_other_jobs_home | Fixed, by refusing such a source | `KnownDamageTest` |
| failed_audit_of_migrated_rows_raises_no_alarm | Fixed | `KnownDamageTest` |
| outage_elsewhere_advises_retire | Fixed | `FailedLooksTest` |
| release_misses_move_for_good | Fixed | `FailedLooksTest` |
| damaged_mirror_stops_sound_archive | Fixed | `KnownDamageTest` |
| other_tables_late_row_blocks_release | Partly fixed: the refusal advises the top-up, but the gate still refuses. | `FailedLooksTest` |
| second_job_licenses_twins_in_table | Fixed | `RepeatingKeysTablesTest` |
| moved_tenant_twin_needs_no_copy | Fixed | `MovedTwinsTest` |
| top_up_passes_doubled_late_rows | Fixed | `RepeatingKeysTest`, `RepeatingKeysTablesTest` |
| erasure_owes_unreleased_late_row | Partly fixed. Open if the erasure selects a late key. | `RepeatingKeysTest` |
| late_twin_keeps_erasure_open | Fixed | `RepeatingKeysTest` |
| keyless_rows_stuck_after_erasure | Open | `RepeatingKeysTablesTest` |
| keyless_table_with_nulls_is_refused | Open | `RepeatingKeysTest` |
| drop_takes_rows_of_new_subpartition | Fixed | `GuardScriptTest` |
| known_k29_last_moment_write_is_deleted | Fixed | `LastMomentWriteTest` |
| origin_script_deletes_in_other_shard | Fixed | `GuardScriptTest`, `OriginServersTest` |
| seaweedfs_time_zone_leaves_late_file_hidden | Fixed | `GuardedDeletionTest` |
| throttled_listing_leaves_late_file_hidden | Fixed | `GuardedDeletionTest` |
| killed_deletion_goes_on | Fixed | `LastMomentWriteTest` |
| drop_script_fails_under_foreign_key | Fixed | `GuardScriptTest` |
| plan_silent_about_cascade | Fixed | `PlannedTableTest` |
| partitions_multiply_allowed_key | Fixed | `GuardScriptTest` |
| passing_error_of_one_key_ends_deletion | Fixed | `GuardedDeletionTest` |
| seaweedfs_file_older_than_versioning_returns | Fixed | `GuardedDeletionTest` |
| seaweedfs_time_zone_undoes_deletion | Fixed | `GuardedDeletionTest` |
| closed_list_stays_behind_migration | Fixed | `ArchiveListsTest` |
| interrupted_verify_lets_erasure_close | Fixed | `ErasureMarksTest` |
| known_k6_new_job_takes_other_tables_list | Fixed | `ExactListsTest` |
| list_frees_same_key_in_next_range | Fixed | `ExactListsTest` |
| open_deletion_takes_redacted_row | Fixed | `ExactListsTest` |
| redaction_closes_with_its_text_left | Fixed | `ExactListsTest` |
| redaction_list_takes_unselected_row | Fixed | `ExactListsTest` |
| redaction_moves_rows_out_of_other_range | Fixed | `ExactListsTest` |
| uncertified_job_takes_erased_rows | Fixed | `ArchiveListsTest` |
| selected_tenants_stay_in_scratch | Fixed | `ExactListsTest` |
| refused_audit_calls_list_lost | Fixed | `ExactListsTest` |
| repeated_acceptance_drops_warning | Open, not tried yet | `OpenErasureStoriesTest` |
| audit_all_cannot_close_erasure | Open, not tried yet | `OpenErasureStoriesTest` |
| erasure_by_new_column_stops_old_job | Open, not tried yet | `OpenErasureStoriesTest` |
| killed_acceptance_leaves_old_home | Fixed | `InterruptedActTest` |
| merged_erasure_cannot_be_retired | Open, not tried yet | `OpenErasureStoriesTest` |
| second_redaction_looks_like_return | Fixed | `ExactListsTest` |
| wholly_erased_month_stays_open | Open, not tried yet | `OpenErasureStoriesTest` |
| unrestored_job_loses_last_copy | Fixed for a new ledger in the lost one's place. Open for one elsewhere. | `RolledBackStateTest` |
| bundle_audit_misses_move | Fixed | `RolledBackStateTest` |
| later_bundle_moves_job_back | Fixed | `RestoredMovesTest` |
| restored_job_moves_to_backup | Fixed | `ArchiveMoveTest` |
| erasure_before_gate_has_no_backup | Fixed | `WrittenBundleTest` |
| nearly_full_disk_gives_empty_bundle | Fixed | `WrittenBundleTest` |
| killed_bundle_leaves_plain_evidence | Fixed | `SealedObjectsTest` |
| inspection_passes_damaged_directory | Fixed | `DamagedBundleTest` |
| restore_forgets_migration | Fixed | `RestoredMigrationTest` |
| migrated_bundle_is_refused_elsewhere | Partly fixed: for bundles. Open for a ledger that is restored on another machine. | `RestoredMovesTest` |
| recovery_from_newcomer_empties_ledger | Fixed | `MembersTest`, `RecoveryRuleTest` |
| known_k48_reader_voids_every_verdict | Fixed | `RolledBackClusterTest` |
| extra_name_in_controls_stops_restart | Open, not tried yet | `OpenRostersTest` |
| known_k53_blank_node_prints_no_code | Fixed | `SupersededNodesTest` |
| known_k60_two_leaders_die_in_a_removal | Open, not tried yet. It takes two deaths at exact moments, so it has no reliable test. | None |
| failed_audit_after_top_ups_stops_cluster | Open, not tried yet | `OpenLimitsTest` |
| tally_exhausts_heap_of_one_core | Open, not tried yet. It takes a million tenants and a heap of its own, so it has no quick test. | None |
| audit_rereads_archive_for_each_shard | Open, not tried yet | `OpenReadCostsTest` |
| failed_audit_rereads_after_acceptance | Open, not tried yet | `OpenReadCostsTest` |
| failed_audit_rereads_for_each_top_up | Open, not tried yet | `OpenReadCostsTest` |
| overlapping_erasures_multiply_reads | Open, not tried yet | `OpenReadCostsTest` |
| top_up_rereads_erasure_for_each_shard | Open, not tried yet | `OpenReadCostsTest` |
| offender_list_is_cut_far_below_its_limit | Open, not tried yet | `OpenLimitsTest` |
| restore_refuses_large_tally | Open, not tried yet | `OpenLimitsTest` |
| tally_limit_is_shared_by_shards | Open, not tried yet | `OpenLimitsTest` |
| audit_passes_damaged_puffin_footer | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| deltars_applies_deletion_vector_to_other_rows | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| pyiceberg_fails_on_imported_extra_column | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| pyiceberg_keeps_deleted_rows_beside_nan | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| pyiceberg_loses_rows_of_file_added_again | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| pyiceberg_reads_renamed_inner_field_as_null | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| spark_fails_on_reserved_column_name | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| spark_fills_null_struct_from_partition | Fixed | `EnginesReadBackTest`, `IcebergTrapsTest` or `DeltaReadingsTest` |
| lost_table_file_is_no_mismatch | Open, not tried yet | `OpenFilesTest` |
| gzip_header_checksum_is_not_tested | Fixed | `CsvReaderTest` |
| longer_map_keeps_misfiled_rows_ignored | Fixed | `IgnoredTenantsTest` |
| text_format_passes_with_its_escapes | Partly fixed. Open for an export with a header and no NULL. | `CsvJobsTest`, `OpenFilesTest` |
| backslash_escapes_give_unexplained_mismatch | Partly fixed: COPY's text format is named. Open for escapes within quotes. | `OpenFilesTest` |
| init_drafts_impossible_rule | Open, not tried yet | `OpenTablesTest` |
| init_drafts_text_between_two_csv_writers | Open, not tried yet | `OpenFilesTest` |
| init_misses_null_marker_beside_empty_text | Open, not tried yet | `OpenFilesTest` |
| init_proposes_null_for_a_kept_word | Open, not tried yet | `OpenFilesTest` |
| plan_misses_row_outside_its_folder | Open, not tried yet | `OpenFilesTest` |
| range_in_key_sends_on_search | Open, not tried yet | `OpenFilesTest` |
| archive_without_last_line_break_is_refused | Open, not tried yet | `OpenFilesTest` |
| exported_range_differs_by_time_zone | Open, not tried yet | `OpenTablesTest` |
| init_takes_semicolons_of_a_value | Open, not tried yet | `OpenFilesTest` |
| late_count_refused_beside_released_files | Open, not tried yet | `OpenFilesTest` |
| long_zstd_window_is_called_damage | Open, not tried yet | `OpenFilesTest` |
| revoked_operator_still_removes_a_node | Fixed | `MembersTest` |
| audit_breaks_verify_of_moved_archive | Open, not tried yet | `OpenWaitsTest` |
| interrupted_gate_stalls_all_gates | Fixed | `OpenWaitsTest` |
| known_k58_verify_waits_for_forgotten_run | Open, not tried yet | `OpenWatchingTest` |
| timeout_ignores_busy_state | Open, not tried yet | `OpenWaitsTest` |
| withdrawal_waits_for_outage_of_source | Open, not tried yet | `OpenWaitsTest` |
| failed_gate_exits_with_3 | Fixed | `StolenKeyTest` |
| interrupted_removal_is_made_later | Fixed | `MembersTest` |
| audit_ends_paused_verify | Open, not tried yet | `OpenWaitsTest` |
| given_up_gate_fails_other_wave | Open, not tried yet | `OpenWaitsTest` |
| api_check_reuses_old_slices | Partly fixed. Open for a repeat after a change of leader or a 503. | `AbandonedReadTest`, `DatabaseReleaseTest` |
| delete_script_fails_under_own_foreign_key | Fixed, by a refusal that names the key | `OwnForeignKeyTest` |
| empty_risks_widen_waiver | Fixed | `WaiverScopeTest` |
| erase_of_live_archive_stuck_after_scratch_loss | Fixed | `ExactListsTest` |
| forget_leaves_no_record | Fixed. The history still goes with the job. | `ForgetRecordTest` |
| forgotten_job_keeps_restored_erasure_open | Fixed | `RestoredErasuresTest` |
| late_report_gets_new_read_time | Fixed | `LateReportTest` |
| lost_state_lists_released_rows_as_extra | Fixed | `RolledBackStateTest` |
| new_ledgers_gate_hides_old_bundle | Fixed. Its script stops at the new exit status 3, so the test keeps its scenario. | `RolledBackStateTest` |
| other_jobs_unfinished_read_raises_no_doubt | Fixed | `EarlierChecksumsTest` |
| renamed_source_table_is_called_gone | Open, not tried yet | `OpenTablesTest` |
| repeated_restore_hides_conflict | Fixed | `RestoredErasuresTest` |
| restore_forgets_known_rot | Fixed | `KnownDamageTest` |
| restore_forgets_stolen_key | Fixed. Its script stops at the new exit status 3, so the test keeps its scenario. | `RolledBackStateTest` |
| restore_shortens_extended_lifetime | Fixed. Its script stops at the new exit status 3, so the test keeps its scenario. | `RolledBackStateTest` |
| script_reports_deletion_that_is_rolled_back | Fixed | `GuardScriptTest` |
| total_recovery_forgets_revocation | Fixed | `BlankNodeTest`, `LineageTest` |
| upgrade_bundle_matches_no_checkpoint | Fixed | `RolledBackStateTest` |
| backup_behind_skip_becomes_archive | Fixed | `ArchiveMoveTest` |
| drop_fails_under_own_foreign_key | Open. No refusal advises a drop any more. | None |
| forget_drops_known_rot | Fixed: `forget` refuses. | `KnownDamageTest` |
| forgotten_jobs_share_their_lists | Fixed. A fix of this version had caused it. | `ArchiveListsTest` |
| growing_map_stops_keyless_job_after_wipe | Fixed. A fix of this version had caused it. | `MovedTwinsTest` |
| idle_writer_strands_released_source | Fixed. A fix of this version had caused it. | `LastMomentWriteTest` |
| later_job_accepts_for_erasing_job | Fixed. A fix of this version had caused it. | `ArchiveListsTest` |
| merged_lists_miss_purged_row | Fixed. A fix of this version had caused it. | `ExactListsTest` |
| migration_borrows_other_tables_list | Fixed. A fix of this version had caused it. | `ArchiveListsTest` |
| migration_releases_returned_rows | Fixed | `ArchiveListsTest` |
| rejected_time_is_taken_for_passing_error | Fixed. A fix of this version had caused it. | `GuardedDeletionTest` |
| restore_drops_later_jobs_acceptance | Fixed. A fix of this version had caused it. | `ArchiveListsTest` |
| Status page, row 1 | Fixed | `FollowedAdviceTest` |
| Status page, row 2 | Fixed | `KnownDamageTest` |
| Status page, row 3 | Open, not tried yet | None |
| Status page, row 4 | Open, not tried yet | None |
| Status page, row 5 | Open, not tried yet | None |
| Status page, row 6 | Open, not tried yet | None |
| Status page, row 7 | Open, not tried yet | None |
| Status page, row 8 | Open, not tried yet | None |
| Status page, row 9 | Open, not tried yet | None |
| Status page, row 10 | Open, not tried yet | None |
| text_format_is_still_released, text_format_with_a_quoted_value_passes | Fixed | `CsvJobsTest`, `CsvReaderTest` |
| spark_fails_on_delta_metadata_column | Fixed | `DeltaReadingsTest` |
| dropped_unmeasured_column_is_called_unmapped | Fixed | `IcebergTrapsTest` |
| new_column_voids_table_without_statistics | Open. A fix caused it, and stays since the old bug was worse. | `IcebergTrapsTest` |
