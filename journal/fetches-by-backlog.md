# Fetches by backlog
