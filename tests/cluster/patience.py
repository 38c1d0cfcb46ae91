"""The rig's bound on waits. It imports nothing, so that trainer.py can use it outside the package."""

# The longest that any wait may take. It only bounds a hang: no test passes or fails by its speed.
PATIENCE_S = 120
