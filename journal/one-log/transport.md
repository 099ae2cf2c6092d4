# What a message, a batch and a thread hop cost

[LogCost.java](../transport/LogCost.java) runs replication alone, and [FrameCost.java](../transport/FrameCost.java) a lane's writes alone.
