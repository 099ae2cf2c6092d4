# Hostile clients
