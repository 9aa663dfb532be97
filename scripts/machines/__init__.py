"""The phases of `scripts/many-machines`."""
