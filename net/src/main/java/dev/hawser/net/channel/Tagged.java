package dev.hawser.net.channel;

/** A message, and a number that says what it is for. */
public record Tagged(int tag, byte[] message) {}
