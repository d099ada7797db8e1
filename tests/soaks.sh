#!/usr/bin/env bash
# Plays one part of the long scripts in tests/bugs/soaks.txt.
# needs: default-jdk-headless e2fsprogs gcc git iproute2 maven nftables openssl python3-venv redis-tools rsync tzdata util-linux xfsprogs
# build: tests/bugs/prepare
# soak: yes
# cores: 8
# minutes: 6
# parts: 4
exec tests/bugs.sh "${1:-1}" "${2:-1}" --soaks
