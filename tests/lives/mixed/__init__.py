"""Whole lives of a job whose mixes change, under each way to train. tests/test_mixed_lives.py runs them."""
