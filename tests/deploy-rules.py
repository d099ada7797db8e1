"""Nothing in deploy/ can stop a group's last copies, or keep a server that is stopping from saving them."""

import configparser

import yaml

copiers = []
for kind, has_application in ("", True), ("-cache", False):
    with open(f"deploy/kubernetes{kind}.yaml") as manifest:
        specs = {each["kind"]: each.get("spec") for each in yaml.safe_load_all(manifest)}
    stateful, budget = specs["StatefulSet"], specs["PodDisruptionBudget"]
    pod = stateful["template"]["spec"]

    assert stateful["updateStrategy"] == {"type": "OnDelete"}, "a rolling update ignores the budget"
    assert stateful["podManagementPolicy"] == "Parallel", "no pod is ready until a majority runs"
    assert "Delete" not in stateful.get("persistentVolumeClaimRetentionPolicy", {}).values()
    assert budget["maxUnavailable"] == 1 and budget["selector"] == stateful["selector"]
    assert budget["unhealthyPodEvictionPolicy"] == "IfHealthyBudget", "a survivor in a minority is not ready"

    # Kubernetes stops the main containers first, and those that restart among the init containers afterwards.
    (server,), (*applications, certs) = pod["containers"], pod["initContainers"]
    assert server["name"] == "viewsync" and [it["restartPolicy"] for it in applications] == ["Always"] * has_application
    assert not {"livenessProbe", "startupProbe"} & set(server).union(*applications), "a probe kills whatever is held"
    assert server["readinessProbe"]["httpGet"]["path"] == "/readyz"
    assert server["resources"]["requests"]["memory"] == server["resources"]["limits"]["memory"]
    assert pod["terminationGracePeriodSeconds"] >= 10 * 365 * 24 * 3600
    assert stateful["template"]["metadata"]["annotations"]["cluster-autoscaler.kubernetes.io/safe-to-evict"] == "false"

    assert (certs["name"], certs["restartPolicy"]) == ("certs", "Always")
    copiers.append(certs)
    for mount in server["volumeMounts"]:
        assert mount["name"] != "all-certs", "it could vote as another server"
        assert not {"subPath", "subPathExpr"} & set(mount), "an update would empty it"

    unit = configparser.ConfigParser(interpolation=None)
    unit.read(f"deploy/viewsync{kind}.service")
    service = unit["Service"]
    assert (service["TimeoutStopSec"], service["KillMode"]) == ("infinity", "mixed")
    assert "--data-dir" in service["ExecStart"] and service["StateDirectoryMode"] == "0700"
    assert not any(key in service for key in ("ExecStop", "WatchdogSec", "RuntimeMaxSec", "MemoryMax"))

assert copiers[0] == copiers[1], "tests/rig/pods.py runs only that of the cache"
