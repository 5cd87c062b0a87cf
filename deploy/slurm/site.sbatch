#!/usr/bin/env bash
# Runs one site of a fleet, with a peer on each node. The contacts are peers in the other sites.
# usage: sbatch --nodes=300 site.sbatch FLEET.toml SITE DATA_DIRECTORY [HOST:PORT,...]
# Every node of the site must see the same DATA_DIRECTORY, since the next allocation may get other nodes.
# To upgrade, install the new release, and `scontrol requeue` every site's job at once.
#
#SBATCH --job-name=gridwise
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=48:00:00
#SBATCH --no-kill
#SBATCH --requeue
set -euo pipefail

export GRIDWISE_FLEET=${1:?the fleet file} GRIDWISE_SITE=${2:?the site} DATA_ROOT=${3:?the data directory}
export GRIDWISE_LISTEN=0.0.0.0:7400 GRIDWISE_API=0.0.0.0:7401 GRIDWISE_LOG_FORMAT=json
nodes=$(scontrol show hostnames "$SLURM_JOB_NODELIST")
neighbours=$(sed -n '1,3s/$/:7400/p' <<< "$nodes" | paste -sd,)
export GRIDWISE_JOIN=$neighbours${4:+,$4}

# A running peer locks its directory and a file in it. Other nodes see only the file's lock, and NFS wants it open for writing.
is_unlocked() { flock --nonblock --conflict-exit-code 99 "$@" || [ $? -ne 99 ]; }
is_free() { is_unlocked "$1" true && { [ ! -w "$1/.lock" ] || is_unlocked 9 9>> "$1/.lock"; }; }
# Another site's name may begin with this one's.
is_of_site() { [ -e "$1/site-$GRIDWISE_SITE" ] || ! compgen -G "$1/site-*" > /dev/null; }
last_used_first() { ls -dt "$DATA_ROOT/$GRIDWISE_SITE"-* 2> /dev/null; }
# This file names the job that last ran a peer there.
job_file() { echo "$DATA_ROOT/.job-${1##*/}"; }

# A shared file system may keep a crashed node's locks for minutes. A site that went on without those directories would start empty.
locked_by_ended_jobs() {
    local path job running
    running=$(squeue --noheader --all --states=RUNNING,SUSPENDED --format=%A) || return 0
    while IFS= read -r path; do
        job=$(cat "$(job_file "$path")" 2> /dev/null) || continue
        if [ "$job" = "$SLURM_JOB_ID" ] || ! grep -qxF "$job" <<< "$running"; then is_free "$path" || echo "$job $path"; fi
    done < <(last_used_first)
}
STALE=$(locked_by_ended_jobs)
export STALE
# No longer once another job has taken the directory.
is_stale() { grep -qxF "$(cat "$(job_file "$1")" 2> /dev/null) $1" <<< "$STALE"; }

# The nodes that this site's directories are named after, the last used first.
free_directories() {
    # The last job's peers may still be leaving. Slurm gives them 30 s by default.
    local path seconds_left=120
    while IFS= read -r path; do
        is_of_site "$path" || continue
        until is_free "$path" || is_stale "$path"; do
            ((seconds_left-- > 0)) || continue 2
            sleep 1
        done
        echo "${path#"$DATA_ROOT/$GRIDWISE_SITE-"}"
    done < <(last_used_first)
}

# A peer is known by its disk, at any address. So a node that is new takes over the directory of one that has gone.
last_used=$(free_directories | sed -n "1,$(wc -l <<< "$nodes")p")
without() { grep -vxFf <(echo "$2") <<< "$1" || true; }
TAKEOVERS=$(paste <(without "$nodes" "$last_used") <(without "$last_used" "$nodes"))
export TAKEOVERS

# This directory, unless another job of the site has taken it meanwhile. Then one that no peer has, or else a new one.
this_or_another() {
    local path
    while IFS= read -r path; do
        if [ ! -e "$path" ] || { is_of_site "$path" && is_free "$path"; }; then echo "$path" && return; fi
    done < <(echo "$1" && last_used_first)
    path=$DATA_ROOT/$GRIDWISE_SITE-$SLURMD_NODENAME
    while [ -e "$path" ]; do path+=+; done
    echo "$path"
}

# Slurm starts no task again, so each supervises its peer. Exit code 2 is a wrong setting, which no restart mends.
# At the time limit Slurm sends SIGTERM to both, and the peer hands its work on.
supervise() {
    local is_over='' former data
    former=$(awk -v node="$SLURMD_NODENAME" '$1 == node "" { print $2 }' <<< "$TAKEOVERS")
    data=$DATA_ROOT/$GRIDWISE_SITE-${former:-$SLURMD_NODENAME}
    trap is_over=1 TERM INT
    if is_stale "$data"; then
        echo "waiting for the lock that an ended job has left on $data" >&2
        until [ -n "$is_over" ] || is_free "$data" || ! is_stale "$data"; do sleep 1; done
    fi
    until [ -n "$is_over" ]; do
        data=$(this_or_another "$data")
        mkdir -p "$DATA_ROOT" && echo "$SLURM_JOB_ID" > "$(job_file "$data")"
        gridwise peer --data "$data"
        [ $? -ne 2 ] || return 2
        [ -n "$is_over" ] || sleep 1
    done
}
export -f supervise this_or_another is_unlocked is_free is_stale is_of_site job_file last_used_first

# A dead node must not end the step.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none bash -c supervise
