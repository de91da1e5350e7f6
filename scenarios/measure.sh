#!/usr/bin/env bash
# Runs each scenario RUN_COUNT times and prints one line of figures for each run. It needs jq.
#
#   scenarios/measure.sh RUN_COUNT SCENARIO.json...
#
#   BINARIES          termraft binaries, separated by spaces, which run alternately. Default: a build of this checkout
#   OUTPUT_DIRECTORY  Receives each run's report, and holds the hosts' data. Default: fleet-output
#   RUN_PREFIX        A command in front of each run, such as "taskset -c 0-15"
#   CORES_PER_HOST    Default: 2
#
# Times are in milliseconds. "uncommitted" counts requests, and "unknown", "not_leader" and "no_reply" count calls.
# "elections" includes step-downs, "spread" is the final difference between the hosts' leader counts, and "job_p99" runs
# from an election to the first commit of a job. The exit status is 1 if a run failed.
set -euo pipefail

if (($# < 2)) || [[ ! $1 =~ ^[1-9][0-9]*$ ]]; then
	echo "usage: $0 RUN_COUNT SCENARIO.json..." >&2
	exit 2
fi
run_count=$1
shift
output_directory=$(realpath -m "${OUTPUT_DIRECTORY:-fleet-output}")
mkdir -p "$output_directory"
if [[ -z ${BINARIES:-} ]]; then
	BINARIES=$output_directory/termraft
	go -C "$(dirname "$0")/.." build -o "$BINARIES" ./cmd/termraft
fi

format_report='
	def format_number: if . >= 100 then round else . * 10 | round / 10 end;
	def format_field($name; $value): if $value == null then empty else "\($name)=\($value | format_number)" end;
	def format_count($name; $value): format_field($name; $value | select(. != 0));
	[
		if .passed then "passed" else "FAILED" end,
		format_field("p50"; .latency_ms.p50), format_field("p99"; .latency_ms.p99),
		format_field("p999"; .latency_ms.p999), format_field("gap"; .max_commit_gap_ms),
		format_field("longest_call"; .max_call_ms), format_field("uncommitted"; .never_committed),
		format_field("unknown"; .outcomes.unknown), format_field("not_leader"; .outcomes.not_leader),
		format_count("no_reply"; .outcomes.no_reply), format_field("elections"; .leader_changes),
		format_field("spread"; [.timeline[] | select(.offered > 0)][-1].leaders // empty | [.[]] | max - min),
		format_field("last_second_p99"; [.timeline[] | select(.offered > 0)][-1].p99_ms),
		format_count("read_p99"; .read_latency_ms.p99), format_count("failed_reads"; .failed_reads),
		(.extras | format_field("job_p50"; .job_first_commit_p50_ms), format_field("job_p99"; .job_first_commit_p99_ms),
			format_field("rejoin"; .rejoin_ms), format_field("replace"; .replace_member_ms),
			format_count("failed_step_downs"; .step_downs_failed), format_field("lateness_p99"; .generator_lateness_p99_ms),
			(select(.dead_workers > 0) | "expired=\(.dead_workers_expired)/\(.dead_workers)"),
			format_count("live_expired"; .live_workers_expired), format_field("tasks"; .tasks_finished)),
		format_field("rss_mib"; .max_rss_bytes / 1048576)
	] | join(" ")'

status=0
for scenario in "$@"; do
	for ((run = 1; run <= run_count; run++)); do
		for binary in $BINARIES; do
			name=$(basename "$scenario" .json).$(basename "$binary").$run
			rm -f "$output_directory/$name/report.json"
			# shellcheck disable=SC2086 # RUN_PREFIX is a command with its arguments.
			${RUN_PREFIX:-} "$binary" fleet run "$scenario" --cores-per-host "${CORES_PER_HOST:-2}" \
				--output "$output_directory/$name" >"$output_directory/$name.log" 2>&1 || status=1
			if [[ -f $output_directory/$name/report.json ]]; then
				echo "$name $(jq -r "$format_report" "$output_directory/$name/report.json")"
			else
				echo "$name FAILED $(tail -n 1 "$output_directory/$name.log")"
			fi
		done
	done
done
exit $status
