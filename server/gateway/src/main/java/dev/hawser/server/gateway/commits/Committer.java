package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.runtime.Chain;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Caller;

/** A session that submits attempts, with its part of the lane's room for them, and the rhythm of its commits. */
public record Committer(Caller caller, Budget.Account account, Chain chain) {}
