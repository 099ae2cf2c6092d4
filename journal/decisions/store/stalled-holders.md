# What a stalled holder may cost a queue

**Status: current.** It goes on from [late-holders](late-holders.md) and [hopeful-turns](../client/hopeful-turns.md).
