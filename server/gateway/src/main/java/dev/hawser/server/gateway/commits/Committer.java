package dev.hawser.server.gateway.commits;

import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Caller;

/** A session that submits attempts, with its part of the lane's room for them. */
public record Committer(Caller caller, Budget.Account account) {}
