package dev.hawser.simulation.workload;

/** What the older of {@link TwoPrograms} knows of a box. */
public record OldBox(String number) {}
