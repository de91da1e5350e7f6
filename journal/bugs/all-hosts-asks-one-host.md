# `status --all-hosts` asked one host three times

Found by a model that tested access and deployment. With the default `--http-address`, the command exited with 0 while another
host's disk had failed.

## Cause

Every host published the same loopback URL, and nothing compared the answering host with the expected one.

## Fix

The command compares them, and exits with 1.

**Cost.** With such URLs the operator must list the hosts in `--address`.

**Test.** `TestAllHostsRefusesAURLAtWhichAnotherHostAnswers`.
