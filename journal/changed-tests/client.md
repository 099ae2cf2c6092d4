# Tests that changed with the client's naps

No assertion changed. `ScriptedGateway` now notes whether its link is urgent, and a comment in `LendingEventLoopTest` no longer names the number of sockets in a pass.
