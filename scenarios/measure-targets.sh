#!/usr/bin/env bash
# Runs the scenarios for calm load, faults and many clients once, in about 8 minutes, and prints one short line for each.
# It needs jq and 32 free cores, and briefly takes nine tenths of the free memory. The reports go to fleet-output/.
#
# A line has the p99 and the longest commit gap, and then the figures of that scenario's target. Times are in milliseconds.
# "failed" counts uncommitted requests, and then calls that ended Unknown, NotLeader and without a reply.
# "healthy" is the p99 and the gap without the faulty host's calls. The exit status is 1 if a run failed.
set -euo pipefail
cd "$(dirname "$0")/.."
output_directory=$PWD/fleet-output
mkdir -p "$output_directory"
go build -o "$output_directory/termraft" ./cmd/termraft

# A virtual machine may get its memory from the hypervisor at the first access, which would count as latency.
for _ in $(seq "$(awk '/^MemFree/ { print int($2 * 0.9 / 2^20) }' /proc/meminfo)"); do
	dd if=/dev/zero of=/dev/null bs=1G count=2 status=none &
done
wait

format_report='
	def format_number: if . == null then "-" elif . >= 20 then round else . * 10 | round / 10 end;
	def format_list: map(format_number | tostring) | join("/");
	def list_seconds: [.timeline[] | select(.offered > 0)];
	{
		healthy: [.healthy_host_latency_ms.p99, .max_healthy_host_gap_ms],
		after: [list_seconds[-2:] | map(.p99_ms) | max],
		phases: [.phases[].latency_ms.p99],
		settled: [(.faults[0].at_s // infinite) as $startup_s | [list_seconds[] | select(.second < $startup_s and .p99_ms > 100) | .second + 1] | max // 0],
		kill: [.timeline[8].p99_ms],
		expired: [.extras.live_workers_expired + .extras.late_workers_expired],
		mib: [.max_rss_bytes / 1048576],
		cores: [.host_cpu_seconds / .duration_s],
		changes: [.leader_changes],
		recovery: [.recovery_ms],
		rejoin: [.extras.rejoin_ms],
		balanced: [.extras.rebalance_ms],
		reads: [.read_latency_ms.p99, .failed_reads],
		kilocommits: [.timeline[4:11][].completed / 1000]
	} as $figures
	| [
		if .passed then "ok" else "FAILED" end, (.latency_ms.p99, .max_commit_gap_ms | format_number),
		([.never_committed, .outcomes.unknown, .outcomes.not_leader, .outcomes.no_reply] | select(add > 0) | "failed=\(format_list)"),
		($ARGS.positional[] | "\(.)=\($figures[.] | format_list)"),
		(.violations[0] // empty | [.[]?] | map(tostring) | join(" ") | .[:170])
	] | map(tostring) | join(" ")'

status=0
# run_scenario PATH PHASE_DURATIONS FIGURE... shortens the phases of scenarios/PATH.json, and the faults that last for the whole load.
run_scenario() {
	local path=$1 durations=$2 name=${1#*/} directory=$output_directory/${1/\//-}
	shift 2
	jq --argjson durations "[$durations]" '
		reduce ($durations | keys[]) as $index (.; .phases[$index].duration_s = $durations[$index])
		| (.faults[]? | select(.kind == "step_down")).duration_s = ($durations | add)' "scenarios/$path.json" >"$directory.json"
	rm -f "$directory/report.json"
	timeout 100 "$output_directory/termraft" fleet run "$directory.json" --cores-per-host 2 --output "$directory" \
		>"$directory.log" 2>&1 || status=1
	if [[ -f $directory/report.json ]]; then
		echo "$name $(jq -r "$format_report" "$directory/report.json" --args "$@")"
	else
		echo "$name FAILED $(tail -n 1 "$directory.log" | cut -c -170)"
	fi
}

run_scenario lorimer 15 mib cores
run_scenario speed/embedded 15 mib cores
run_scenario faults/step-down 12 changes
run_scenario faults/step-down-all 12 changes
run_scenario faults/kill 13 healthy
run_scenario faults/pause 13 healthy
run_scenario faults/rolling-restart 20
run_scenario faults/stalled-disk 14 healthy after
run_scenario faults/slow-disk 14 healthy after
run_scenario faults/power-loss 12 recovery
run_scenario faults/wipe 18 healthy rejoin changes
run_scenario networks/lossy-and-flapping 14
run_scenario networks/two-lossy-hosts 14
run_scenario networks/broken-link-embedded 14
run_scenario networks/short-pauses 14
run_scenario workers/calm 3,12 phases settled expired mib
run_scenario workers/faults 20,21 phases settled kill expired mib
run_scenario workers/tls 12,8 phases settled expired mib
run_scenario speed/reads 10 reads
run_scenario speed/overload 5,5,15 kilocommits after mib
run_scenario faults/add-hosts 8,28,4 phases balanced
exit $status
