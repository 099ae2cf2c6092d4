package dev.hawser.audit.fault;

/** The shape of a local cluster at its start. With 0 zones its servers have none. */
public record Layout(int servers, int replicas, int groups, int zones, boolean secured) {}
