# Where the time of the main job goes

## Question

One machine of 32 cores runs 600 servers, but its cores are saturated long before their disks, and it cannot hold 9,000 clients beside them. So it cannot say what limits
the main job at full size, or which machines finish last. The smallest cluster that can has one machine per group, and enough others for the clients.
