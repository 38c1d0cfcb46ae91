"""Whole lives of a job whose corpus changes, drawn from a seed. tests/test_lives.py runs them."""
