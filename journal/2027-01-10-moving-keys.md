# Moving keys between groups
