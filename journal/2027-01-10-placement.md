# Placement, replacement and recovery

This is the third stage of [a managed fleet](2027-01-10-a-managed-fleet.md).
