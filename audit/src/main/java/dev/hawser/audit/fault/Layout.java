package dev.hawser.audit.fault;

/** The shape of a local cluster at its start. */
public record Layout(int servers, int replicas, int groups, boolean secured) {}
