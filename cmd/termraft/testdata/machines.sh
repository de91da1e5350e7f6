# Local equivalents of the commands in the runbooks of docs/. A machine is the directory $MACHINE_ROOT/NAME, and
# $ADDRESS_SCRIPT is a sed script that maps each NAME:PORT to a loopback address.

run_termraft() { # PREFIX ARGUMENT...: PREFIX is "command" or "exec"
	local prefix=$1 argument arguments=()
	shift
	while IFS= read -r argument; do arguments+=("$argument"); done < <(printf '%s\n' "$@" | map_paths | map_addresses)
	TERMRAFT_ADDRESS=$(map_addresses <<<"$TERMRAFT_ADDRESS") $prefix "$TERMRAFT_BINARY" "${arguments[@]}"
}

map_addresses() { sed "$ADDRESS_SCRIPT"; }

# On a machine, absolute paths become relative to its directory.
map_paths() { sed -E 's#(^|=)/(etc|var)/#\1\2/#'; }

termraft() { run_termraft command "$@"; }

ssh() ( # MACHINE COMMAND...
	cd "$MACHINE_ROOT/$1"
	shift
	$(printf '%s\n' "$@" | map_paths)
)

scp() { # FILE... MACHINE:DIRECTORY
	local target=${!#}
	cp "${@:1:$#-1}" "$MACHINE_ROOT/${target%%:*}/${target#*:}"
}

file_timeout_seconds=120

# The file is written in the background, where a failure, as on a full disk, does not end this shell.
wait_for_file() { # TEST_OPERATOR FILE
	local deadline=$((SECONDS + file_timeout_seconds))
	until test "$@"; do
		if ((SECONDS >= deadline)); then
			echo "$PWD/$2 was not written within $file_timeout_seconds s" >&2
			return 1
		fi
		sleep 0.02
	done
}

# Descriptor 3 is a pipe from the test, so no host outlives it.
systemctl() { # start|stop|restart|kill termraft
	if [[ $1 != start && -f pid ]]; then
		kill "-$([[ $1 == kill ]] && echo KILL || echo TERM)" "$(cat pid)"
		wait_for_file -f exited
		rm pid exited
	fi
	if [[ $1 == start || $1 == restart ]]; then
		(
			run_termraft exec serve --stop-on-stdin-close $(cat etc/termraft/flags) <&3 &
			echo $! >pid
			wait $! || true
			touch exited
		) >>log 2>&1 &
		wait_for_file -s pid
	fi
}
