"""Detector and crystallography data formats."""
