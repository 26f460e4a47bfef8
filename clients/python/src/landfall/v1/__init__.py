"""Generated from landfall.proto by `clients/python/generate`."""
