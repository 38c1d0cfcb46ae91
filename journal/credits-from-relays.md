# Credits from relays
