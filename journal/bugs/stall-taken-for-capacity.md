# The last zone sampled at 84 requests/s

- **Found by** a model tester. When two of three zones went down, the fleet stopped recording for 5 to 6 s.
- **Cause.** Copies wait 8 s for another zone. The sampling policy measured that stall as a capacity near zero, and paused the fleet just as storage resumed.
- **Fix.** The first 12 s of a stall count neither toward the capacity nor as congestion.
- **Cost.** During a longer stall of all disks, emitters buffer for 12 s before the fleet pauses.
- **Test.** `ZoneTest.waitForTwoLostZonesStartsNoSampling`. Its first version passed without the fix, because the controllers stayed up and removed the lost collectors.
