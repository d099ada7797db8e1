#!/usr/bin/env bash
# javac's warnings, and Checkstyle with Google's rules, for the Java library, its example and its tests.
# needs: default-jdk-headless git maven
set -euo pipefail

tools=$PWD/target/lint-java
rm -rf "$tools"/{library,jars,classes}
mkdir -p "$tools/library"
cp clients/java/pom.xml "$tools/library"
maven() { mvn -q -B -Dmaven.repo.local="$tools/maven" -f "$tools/library" "$@"; }
mapfile -t files < <(git ls-files --cached --others --exclude-standard 'clients/java/*.java' 'tests/java-client/*.java' 'bench/clients/*.java')
mkdir -p "$tools/library/src/main/java"
cp --parents "${files[@]}" "$tools/library/src/main/java"

maven dependency:copy-dependencies -DoutputDirectory="$tools/jars"
javac -Xlint:all -Werror -cp "$tools/jars/*" -d "$tools/classes" "${files[@]}"
maven checkstyle:check || { grep -B1 '<error ' "$tools/library/target/checkstyle-result.xml"; exit 1; }
