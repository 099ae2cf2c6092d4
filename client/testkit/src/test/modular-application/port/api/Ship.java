package port.api;

public record Ship(String name) {}
