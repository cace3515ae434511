# Repair as a scavenger
